# A restored caller saw one call twice

Found by the tester `standby`, a model. It came with [giving her calls back](restored_caller_misses_answers.md).

**How it showed.** A call that waited in her backup, and had gone since, stood once as withheld and once as taken.

**Cause.** The app forgot a withheld call, and so didn't know it when a desk gave it back.

**Fix.** It notes the id that the call would have, and the line takes the desk's stage.

**Test.** The script, and `a_call_that_waited_in_her_backup_and_went_later_has_one_line` in `crates/resident/engine/tests/calls/restores.rs`.

**Cost.** None.
