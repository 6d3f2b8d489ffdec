# A removal was dropped because its author had since left

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ana heard Ben's leaving before his removal of Eve, and Eve read her next post.

**Cause.** As in [leaving_voids_earlier_changes](leaving_voids_earlier_changes.md).

**Fix.** The same.

**Tests.** `a_members_changes_hold_though_his_leaving_overtakes_them`, in `crates/resident/engine/tests/people`.
