# A piped command was carried out, and its answer dropped

**Found by** the tester `clients`, a model.

**How it showed.** A script wrote a command to `app.sock` and closed its sending side, as `nc -N` does. The message was sent, and often no answer came.

**Cause.** The end of the input ended the session, with the last answer still queued.

**Fix.** The session ends once its answers are written.

**Test.** `a_script_that_closes_its_sending_side_gets_every_answer`, in `crates/harbor/tests/app.rs`.
