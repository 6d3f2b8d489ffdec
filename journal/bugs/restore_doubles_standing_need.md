# A reader's restore made one request stand twice

**Found by** a tester, which is a model, on real processes.

**How it showed.** Both apps listed two requests for ten vials of insulin.

**Cause.** The repeat was an ordinary request, which stood beside the one in her backup. The seeded test's model expected that.

**Fix.** The first check-in after a reader's restore [states all that stands](../check-ins.md#a-restored-reader).

**Tests.** `after_her_restore_just_those_needs_stand_that_he_has`, and the script of this name.
