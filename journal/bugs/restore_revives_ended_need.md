# A request that had ended stood again after a restore

**Found by** a tester, which is a model, on real processes.

**How it showed.** Her row had his request for insulin, and no mark of doubt. His app had none to end.

**Cause.** His app repeated needs, but not their end.

**Fix.** The first check-in after a reader's restore [states all that stands](../check-ins.md#a-restored-reader).

**Tests.** `after_her_restore_just_those_needs_stand_that_he_has`, and the script of this name.
