# Traffic about calls keeps a text off a scarce channel until it expires

**Found by** fault seed 55100241, the only failure among 1,500 from 55,100,000. It fails in the same way at d132dea5. A model traced it in part. **It is open, and no fix has been tried.**

**How it shows.** Message 1, of 1,009 bytes, is saved at 134 s and is not shown after a calm of 71 hours. Its way begins on a MeshCore channel with frames of 127 bytes, 20% loss, and 1% duty in windows of 10 minutes.

**What is known.** No copy is lost. After 11 hours it is still in its origin's queue with about 140 other bundles, half of which are in the lane of urgent receipts. It is in the lane of receipts, as a text that was submitted again.
The region has five dispatchers, and three never attend. So it looks like a worse case of the calls in [late_trials](late_trials.md). What makes all those urgent bundles was not traced.

| change to the trial | settles after |
| --- | --- |
| No calls | 7 hours |
| Every dispatcher attends | 25 hours |
| No alerts or plans | 37 hours |

**Test.** `known_issue_a_long_text_crosses_a_lossy_channel_of_short_frames` plays `tests/late/55100241`.
