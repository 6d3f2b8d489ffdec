# A restored relative lost the words of a need that its sender had erased

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0.

**How it showed.** Her "I need supplies: insulin" became a bare need.

**Cause.** His app ended all needs and repeated each, and had no words for this one.

**Fix.** While an erased need stands, his app ends none and doesn't repeat that one. Her row stays in doubt.

**Left.** His other needs are still repeated, and then stand twice for a reader whose backup has them.

**Tests.** `a_need_whose_words_he_has_erased_keeps_them_for_a_restored_reader`, and the script of this name.
