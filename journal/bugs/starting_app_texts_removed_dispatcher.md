# An app that has just started texts a removed dispatcher

**Found** by the tester `again`, a model. **It is open.**

**How it shows.** `send --emergency`, run just after the app starts, goes to the dispatchers of the old plan, though a gateway with the new one is in reach.

**Cause.** The command takes a running app to have looked for a gateway already.
