# After a restart, a node said that its second folder's files had gone

**Found by** a tester, which is a model, on real processes.

**How it showed.** A node with no link and some waiting mail was restarted. Two minutes later it listed that saved mail had only one copy.

**Cause.** The look for vanished files, which was new since 0.5.0, used the name that the folder would get at its next sync.

**Fix.** A node that opens the folder keeps the name that it finds until that sync.

**Tests.** `a_log_is_where_its_name_says_from_the_start` in `harbor-daemon`, which failed without the fix, and the script.

**What failed.** Nothing else was tried.

**Cost.** None is known.
