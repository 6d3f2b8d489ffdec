# An old stick brought a taken call back as new

Found by a tester, which is a model.

**Cause.** After 14 days a gateway kept a call's marks only if it was closed.

**Fix.** It keeps those of a taken call too, as for [an old move](taken_call_returns_with_old_move.md).

**Test.** The script.
