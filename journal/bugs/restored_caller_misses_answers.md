# A restored caller never got the desk's answers

Found by the tester `desk`, a model.

**How it showed.** After a backup, a call and a restore, the desk's reply never appeared, and new words were said to be taken.

**Cause.** A reply's tag covered its call's id, which the backup lacked. The backup's own calls kept their old stages.

**Fix.** Marks and replies name their call inside, and open with the app's ticket or alias alone. A restored app enrols anew, and desks answer that with the marks of its last 16 calls. A take speaks for later words only if the same dispatcher shows them.

**Test.** `a_restored_caller_gets_replies_to_a_call_that_she_has_forgotten_and_learns_what_became_of_the_others` in `crates/resident/engine/tests/calls/restores.rs`.

**A second fix.** She still didn't see a call that her backup lacked, or its stage. Now her enrolment says that she may have forgotten calls, and desks return each as she sealed it, with its marks. A mark or reply for a call that her app doesn't know makes it ask at once, whatever the way costs, and whether or not it knows of a restore. Her app lists the ids of calls that she has erased, so those stay erased. The first test is `a_restored_caller_sees_the_stage_of_a_call_that_her_backup_lacks` in `restores.rs`.

**Cost.** About 13 bytes on a mark, and after a restore a letter from each dispatcher for each of her last 16 calls. By radio, a forgotten call of which no desk says anything comes back only once enrolling is cheap. A call that she erased after the backup comes back, as a text would.
