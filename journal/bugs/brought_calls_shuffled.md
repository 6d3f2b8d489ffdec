# A call that was brought to a host was shuffled for later dispatchers

Found by two testers, which are models.

**How it showed.** Six words that were written with no gateway stood in a random order for a host's second dispatcher. A long call also lost its position, and by the code one that was brought twice said its age twice.

**Cause.** The guest made each word anew, so all had one date. An age of over 10 minutes was added to the text, and where that did not fit, the position was left out.

**Fix.** A brought call has the date at which it was written, which the first identity's client gives. Nothing is added to its text.

**Tests.** The script, and `the_words_of_a_call_from_the_road_keep_their_order` and `an_old_call_from_the_road_keeps_its_words_its_position_and_its_time` in the engine's `travels`.
