# A fast clock and a slow one expired a new text

**Found** by the tester `readers`, a model. No release had it.

**How it showed.** A device was an hour fast and its gateway five days slow, or the other way round. Both were put right while the app was closed and the gateway restarted. A saved text that was seconds old was
reported expired, was released, and never arrived.

**Cause.** The first fix of [fast_clock_corrected](fast_clock_corrected.md) guessed that when one clock has gone back to meet the other, the other was right. Its whole correction then counted as time that had passed.

**Fix.** The guess is gone: closed time is the lesser advance of the two clocks. The same fix took every step back under a running app for a correction, so a mistaken step that was later undone counted as time too.
A step now counts as one only if it brings the clock to the gateway's.

**Cost.** After a fast clock is put right unseen, and the gateway restarts, expiries are late by up to the time that the app was closed.

**Tests.** `a_fast_clock_and_a_slow_one_that_are_put_right_expire_nothing` and `a_step_back_that_no_gateway_bears_out_expires_nothing_when_it_is_undone`, in the client's `wrong_clocks.rs`.
The first replaces the cases that pinned the guess.
