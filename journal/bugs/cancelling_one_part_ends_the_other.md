# Cancelling one part of a file ended another part's order

**Found by** a tester, which is a model. The first part had been updated by hand for the whole region. [The readers' rule for incidents](../incidents-by-readers.md) caused it.

**Cause.** Each revision by hand ended the file in the area of the version before, although that area had been chosen by hand.

**Fix.** Only the revision that replaces the file's own words records an ending.

**Test.** The script of this name.
