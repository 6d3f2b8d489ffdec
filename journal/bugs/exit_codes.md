# `send` said that a cancelled message was kept

**Found by** the tester `clients`, a model.

**How it showed.** A `send` whose message was cancelled meanwhile waited on, and exited with 6, which says that the message goes later. A file that didn't exist gave 1, and not 3.

**Cause.** Any state that `send` didn't name counted as waiting. A missing file was an error like any other.

**Fix.** A cancelled, withheld or erased message ends the wait with 1. Any file that a command can't find gives 3, also that of `--region`.
Reading on: with several `--to`, one that failed hid those that had gone, and two names for one person sent twice. Now the others go and are printed, each person gets one, and the exit code is 1.

**Test.** `a_cancelled_send_fails_and_a_file_that_is_absent_is_not_found`, in `crates/harbor/tests/app.rs`.
