# A cancellation for the south sounded the siren in the north

**Found by** a tester, which is a model, on real processes.

**How it showed.** Residents who had read a warning got it again as an update, when it was lifted elsewhere.

**Cause.** A new version was news unless it only had a new date.

**Fix.** A version that gives a resident the same file's words as one that holds for them takes over that one's read mark. One that was signed by hand is a reminder, and still sounds.

**Tests.** `a_cancellation_for_another_part_is_no_news` in the engine's `tests/alerts/cap_intents.rs`, and the script.

**Cost.** None.
