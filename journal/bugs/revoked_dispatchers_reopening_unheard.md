# A call stayed closed at a desk that missed its reopening by a dispatcher who was then revoked

Found by the seeded test in `crates/resident/engine/tests/calls/storms.rs`, at seeds 60 and 254 of 300.

**How it showed.** A dispatcher closed a call, opened it again, and was revoked. A desk that had been off kept it as closed, while its caller read that no person had it yet.

**Cause.** A dispatcher is not heard once she is revoked, so her last marks reached only those who were running. Nobody passed them on.

**Fix.** A desk that hears that another keeps a call answers with its marks. A caller who is sent a close that her own marks have replaced says so, and the desk puts the call back, with the alarm. Her word can do no more than a new call would.

**Test.** Those seeds, which the test always plays, and `a_call_that_was_reopened_by_a_dispatcher_who_is_then_revoked_is_new_for_a_colleague_who_missed_that` in `handovers.rs`.

**What failed.** Answering only with a take or a close. It was the reopening that the other desk lacked.

**Cost.** A letter from each dispatcher who knows the marks, when a marked call reaches another desk.
