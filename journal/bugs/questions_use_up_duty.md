# Questions after an untaken call use up a relay's duty for days

**Found** by fault seed 99002339. A saved bulk message of 40 bytes expired on a relay, though it had a way all the time.

**Cause.** The relay's only way on was a channel with frames of 32 bytes, 20% loss and 1% duty. A list of all that it passed on showed one note of 109 bytes, about 1,500 times.

1. A desk's gateway was destroyed, so a caller's gateway asked its heir after her untaken call.
2. The heir did not know the call, and sent it to the dispatcher, who had moved. Her app answered the caller, as it answers each copy.
3. The caller's app then listed its untaken calls again, and her gateway took each for new. So it asked again after 140 s, where the waits were meant to double.

Those notes travel with emergencies' receipts. They left the modem too little duty for the lowest lanes, where receipts and bulk waited until they expired.

**Fix.** A call that is listed as before keeps its times, whatever made the app list it: an answer, an attachment or another call. The trial now settles in 3.1 hours.

**Wrong guess.** Three of the trial's stores have 32 KiB, so we first read the rules for full stores. None on the way was near full.

**Tests.** `listing_an_untaken_call_again_brings_no_more_questions`, and the trial itself in `questions_after_an_untaken_call_leave_a_scarce_channel_to_bulk`.
