# A caller's later words stood under a holder who never got them

Found by the tester `desk`, a model.

**How it showed.** Pat took a call. The caller called again, which went to Maria's desk and stood there under "Taken by Pat", with no alarm.

**Cause.** A second press went to the nearest desk, and a row counted as taken if any of its calls was.

**Fix.** A press while a call is open follows that call, and goes to whoever has it. Their app tells colleagues that it shows the words, and their next touch takes them. Words that don't reach the holder, or that they leave for 75 s, make the row new and sound the alarm. Until they are taken they are passed on like any call.

**Test.** `a_second_call_goes_to_whoever_has_the_first_and_is_theirs_once_they_are_there` and `later_words_that_their_holder_does_not_see_are_new` in `crates/resident/engine/tests/calls/words.rs`.

**What was ruled out.** Having the holder's app take them as they come: a laptop that was left on would then keep "He has stopped breathing" to itself.

**Cost.** Later words now cost a mark each.
