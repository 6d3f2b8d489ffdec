# An upgrade doubled a waiting reply

Found by a tester, which is a model.

**How it showed.** A colleague had it as a letter and as a remark.

**Cause.** Nothing tied the two.

**Fix.** Both become the same retold reply. See [the design](../replies-from-the-value.md).

**Test.** `checks/bugs/calls/replies_outlast_upgrade.py`, from a sample that 0.4.0 wrote.
