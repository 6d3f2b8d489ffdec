# While one request was erased, its sender's others stood twice for a restored relative

**Found by** a model that read the fix for [an erased request](erased_need_is_blanked_at_reader.md), and reproduced by the test below.

**How it showed.** After her restore, both apps listed each of his other requests twice.

**Cause.** His app can't end all and say them again, as it lacks the words of one. So it only repeats the others, and each repeat counted as a new request.

**Fix.** A repeat takes the place of a standing request from before the restore that has the same words and number of people. The line keeps that one's id, so no later erasure brings it back.

**Cost.** A check-in's item has the optional field `repeats`. Nothing changes on the wire.

That left a request standing blank beside its repeat if she had erased her copy too. A repeat now [names its request by mark](../restatements.md), and `a_need_that_both_have_erased_stands_once` tests that.

**Test.** `while_he_has_erased_a_need_his_others_stand_once_for_a_restored_reader`.
