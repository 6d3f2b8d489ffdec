# A new call with the words of an old one was swallowed

With `same_call_after_restore`.

Found by the tester `review`, a model.

**How it showed.** Where the gateway's clock was off, "Help" was called again after 15 days, or after a restore. The caller was told "shown", and the desk had only the closed call.

**Cause.** Sealing is deterministic, and a call's id was its tag. With no time of writing, only the app's memory of its own calls told two presses apart.

**Fix.** Each press draws 28 random bits. They go where the count of repeats stood, so the layout is the same.

**Test.** `the_same_words_are_a_new_call_though_no_clock_can_date_them` in `crates/resident/engine/tests/calls/restores.rs`.

**What was ruled out.** Drawing them only when the clock is in doubt would save those bytes, but a device and a gateway can agree on a wrong time.

**Cost.** A call is 4 bytes longer: 31 with a ticket, and 61 without.
