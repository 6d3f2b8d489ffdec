# After a third restore, the earlier device kept the identity

Found by the tester `gate`, a model. It came with an attempt at [another bug](third_restore_steps_back.md), which tells how it showed and why.

**Fix.** That attempt was undone.

**Test.** The script.

**Cost.** The other bug is open again.
