# An update that two alerters opened sounded twice

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two alerters opened one update on either side of a cut. When the link returned, some residents got the siren again.

**Cause.** A new version was news unless it only had a new date.

**Fix.** A version that gives a resident the same file's words as one that holds for them takes over that one's read mark. One that was signed by hand is a reminder, and still sounds.

**Tests.** `an_update_that_two_alerters_open_across_a_cut_is_news_once` in the engine's `tests/alerts/cap_intents.rs`, and the script.

**Cost.** None.
