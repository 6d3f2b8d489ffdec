# A gateway let go of a taken call that it had mailed to an absent holder

Found by the tester `standby`, a model.

**How it showed.** A dispatcher took a call, ran an older backup at another gateway while hers was down, and left. When she was revoked, no desk got the call.

**Cause.** Her gateway took its letter to her for a new copy, though only she can open it.

**Fix.** It keeps the call until a dispatcher says what became of it, or for 14 days.

**Test.** The script, and `a_taken_call_that_was_mailed_to_its_absent_holder_still_goes_on_when_she_is_revoked` in `crates/resident/engine/tests/calls/standby.rs`.

**Cost.** A close at another gateway then had to [reach this one](mailed_call_outlives_close.md). The letter goes once more after each restart of the gateway.
