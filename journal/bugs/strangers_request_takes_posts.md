# A stranger's group took a name that she had only read

**Found** by a tester, which is a model, in a fix that had not been released.

**How it showed.** Mal renamed "family" and made another of that name, which got her first post by command. The same held for any group from 0.5.0 (`upgrade_lets_member_take_groups_name`).

**Cause.** The fix of [group_named_by_key_takes_posts](group_named_by_key_takes_posts.md) kept a name only once she had written under it.

**Fix.** Until then it keeps the first name that she saw, and the upgrade keeps the present one.

**Tests.** The script of this name.
