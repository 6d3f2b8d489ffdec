# After a restore, `send` wrote to a removed member

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** It used the backup's list with no warning, though the members' apps were open.

**Cause.** `send` neither waited for `is_from_backup` to clear nor reported it.

**Fix.** It waits for that, and goes on with a warning only if no member answers.

**Cost.** Up to 30 s for each such `send`.

**Tests.** The script of this name.
