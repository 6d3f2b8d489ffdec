# The origin dropped what a restored sender didn't claim

Known before. `restored_sender_dead_home` is the same bug.

**How it showed.** A text was saved after its sender's backup. Once she was restored, her gateway dropped its copy, so the loss of one other node lost the text, and nobody was told.

**Cause.** A copy that an attached app had not submitted again within 30 s was taken for one whose `Release` had been lost. A restored app is silent about it too, and so is one with a slow upload.

**Fix.** Silence releases nothing, [nor does a move](passing_gateway_drops_repair.md). In its place the app remembers what it has released, and says so again when it next attaches. That covers the lost `Release` that the rule was for.

**Test.** `custody::a_copy_that_its_sender_has_forgotten_or_left_behind_is_still_repaired` in `harbor-node`, `releases::a_release_that_may_not_have_been_heard_is_repeated` in `harbor-client`, and both scripts.

**Cost.** A message that its sender has forgotten is repaired until it expires, as nobody is left to release it: by IP every 15 minutes at most. [Her roster](forgotten_message_expires_in_silence.md) now tells the restored app of it.
