# Checks of waits, split counties and travellers

The fault simulator excused any delay under a day, and its counties were always whole. A model added the kinds `waits`, `splits` and `travellers`, which [the page on testing](../../docs/internals/testing.md) describes.
