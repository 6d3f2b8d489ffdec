# Clocks that were slow together expired a new text

**The loss is mended. The early mark is open, and has no fix.**

**Found by** a tester, a model, in the fix of [corrected_clocks_expire_text](corrected_clocks_expire_text.md).

**How it showed.** A device and its gateway were five days slow under an old plan, and were put right as both restarted. A text that was seconds old was reported expired, and never arrived.

**Cause.** The app took the two clocks' advance for time, and told its node to let go. So a guess destroyed the only copy.

**Fix.** The clock notes how far its steady time rests on wall clocks. A message from before that is reported expired as ever, but is not released. The nodes keep it until they have counted its lifetime, and its receipt turns it to "Delivered".

**Cost.** After a true outage of days, a text may arrive although it was reported expired, as it already could while its sender's app was closed. A new field in the clock's record.

**Tests.** `a_text_arrives_although_clocks_that_were_slow_together_say_that_it_has_expired` in the client's `wrong_clocks.rs`, and the script `slow_clocks_keep_text`.

**Why the mark has no fix.** Take this script, and `fast_clock_corrected` or any region that was switched off for five days. In both the app last read T on its own clock and the gateway's, and now reads T + 5 days on both. The gateway has
a new run, and holds the text with an age of seconds. No steady clock has counted anything, and the plan is older than T. All that the app can ask is the same, and one must say "saved" where the other must say "expired".
Asking the node whether it still holds the text would pass this script, and make every expiry after a power cut late by the length of the cut. A short grace would pass both scripts, and help nobody.
