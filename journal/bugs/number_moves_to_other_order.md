# An alerter's number came to mean a colleague's order

**Found by** a tester, which is a model. After a cut and a correction, she cancelled the wrong shore. [The readers' rule for incidents](../incidents-by-readers.md) caused it.

**Cause.** A line's number fell to whichever version was left in it.

**Fix.** Her number follows her own order to its new line. For an alerter who signed neither of two orders in a line, each has its own number.

**Test.** The script of this name.
