# A desk with an unmarked call stopped working after the upgrade

Found by the tester `steward`, a model.

**How it showed.** A desk had an unattended call under 0.3.0. After the upgrade its app said that a record was damaged, dropped its gateway at each attachment, and showed no new call.

**Cause.** 0.3.0 kept no sealed copy of a call. When the next desk said that it had the call, one step took the lack of that copy for damage, and so never acknowledged the word.

**Fix.** That step does without the copy, and [open calls now get one](upgraded_desk_strands_call.md).

**Test.** `a_desk_that_was_passing_one_on_keeps_working` in the engine's `calls/upgrades.rs`. The tester's script passes too. It needs a program of 0.3.0, and so is not kept.
