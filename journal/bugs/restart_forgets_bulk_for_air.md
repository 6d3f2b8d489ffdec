# A restart counted bulk for the radio against texts

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** A store that was 73% full, with 4% more waiting for the radio, took a text before a restart and refused one after it.

**Cause.** Only memory said which bundles had been let in as counting against nothing.

**Fix.** Two spare flags of a bundle's record say so, for such bulk and for a file that passes alone. Older versions ignore them.

**Test.** `a_restart_does_not_count_bulk_for_the_radio_against_texts` in the fault tests.
