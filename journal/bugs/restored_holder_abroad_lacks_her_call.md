# A holder who was restored abroad never got her call back

**Found by** a tester, which is a model, on real processes.

**How it showed.** Her colleague and the caller saw it as taken by her, and she did not have it.

**Cause.** Letters went only on a change, and she had no gateway to compare with.

**Fix.** Once after each start, an app that is abroad lists its open calls to the other dispatchers. They send those that differ, and the open ones of hers that it lacks.

**Test.** The script of this name, which failed without the fix.

**Cost.** One letter to each other dispatcher, of 12 bytes for each open call. She waits until a colleague's app runs.
