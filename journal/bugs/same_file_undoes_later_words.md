# A colleague's copy of a file undid later words

A tester, which is a model, found it. An alerter changed a file's "Be ready" to "Leave now", and a colleague beyond a cut then opened the same file.

**Cause.** The two versions ranked by when they were signed.

**Fix.** A revision of a file's alert outranks that file.

**Test.** The script of this name in `checks/bugs`.
