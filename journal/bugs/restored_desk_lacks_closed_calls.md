# A restored dispatcher never caught up with calls that her colleague was off for

Found by the tester `porch`, a model. 85cb530 had no catching up.

**How it showed.** Maria closed five calls while Dev's app was off, and restored an older backup. Dev then started and had all five, and she got none.

**Cause.** His app read the calls and her question in one commit, and listed only the calls that were committed. With that mended she got four of the five: the question can also be read before a call that waited with it.

**Fix.** A list of a table's rows has the uncommitted ones, which also serves a new plan and a new dispatcher. An app that is still collecting its mail answers the question and doesn't acknowledge it, so her node repeats it.

**Tests.** The script, and `a_restored_dispatcher_gets_the_calls_that_her_colleague_reads_just_before_her_question` in the engine's `calls/restores.rs`.

**Cost.** A colleague who was off sends her the calls twice. One whose app only ever runs for moments can do so at each run, for up to 72 hours.
