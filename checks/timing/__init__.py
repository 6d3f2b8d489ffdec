"""Shows where the time of a storm goes. journal/where-the-time-goes.md has its tables."""
