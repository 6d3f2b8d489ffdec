# A stranger's link renamed a nameless caller

**Found by** a tester, which is a model, on real processes.

**How it showed.** An identity named "Unknown" took the name in a stranger's link, though its owner cancelled.

**Cause.** The page renamed it before it looked at who had written the link.

**Fix.** It renames only as it makes a call that the resident or the same writer stands behind.

**Tests.** The script of this name.

**What failed.** Nothing else was tried.

**Cost.** None is known.
