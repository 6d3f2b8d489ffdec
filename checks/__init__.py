"""A black-box check of the promises, on real processes. docs/internals/testing.md describes it."""
