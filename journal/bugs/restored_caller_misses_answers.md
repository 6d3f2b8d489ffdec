# A restored caller never got the desk's answers

Found by the tester `desk`, a model.

**How it showed.** After a backup, a call and a restore, the desk's reply never appeared, and new words were said to be taken.

**Cause.** A reply's tag covered its call's id, which the backup lacked. The backup's own calls kept their old stages.

**Fix.** Marks and replies name their call inside, and open with the app's ticket or alias alone. A restored app enrols anew, and desks answer that with the marks of its last 16 calls. A take speaks for later words only if the same dispatcher shows them.

**Test.** `a_restored_caller_gets_replies_to_a_call_that_she_has_forgotten_and_learns_what_became_of_the_others` in `crates/resident/engine/tests/calls/restores.rs`.

**Cost.** About 13 bytes on a mark. The words of a call that the backup lacks are gone, like all that came after it, so its stage is not shown. Enrolling waits for a cheap way to the desks.

**What is still open** is shown by `known_issue_a_restored_caller_sees_the_stage_of_a_call_that_her_backup_lacks` in `restores.rs`.
