# A warning near the size limit ignored a colleague's Cancel

**Found by** a tester, which is a model. It had 7,830 bytes of words. [The readers' rule for incidents](../incidents-by-readers.md) caused it.

**Cause.** Its dossier took it past the limit, so it was signed with no source at all.

**Fix.** The dossier is dropped first.

**Test.** The script of this name.
