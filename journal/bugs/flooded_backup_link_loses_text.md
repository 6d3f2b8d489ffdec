# A saved text was lost behind needless copies

**Found by** a tester, which is a model.

**How it showed.** A text was saved a minute before its gateway was destroyed, and was lost although the status named a mirror.

**Cause.** Its copy waited behind [copies that the fiber had already carried](mirror_floods_backup_link.md).

**Fix.** The same.

**Tests.** `copies_that_the_fiber_carried_do_not_fill_its_backup` in `lab/faults/tests/system/slow_links.rs`, and the script of this name.
