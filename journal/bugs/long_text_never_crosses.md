# A text of 1 KB is never shown in one fault trial

**Found by** fault seed 55100241, the only failure among 1,500 from 55,100,000. It fails in the same way at d132dea5. **It is open, and no fix has been tried.**

**How it shows.** Message 1, of 1,009 bytes, is saved at 134 s and is not shown after a calm of 71 hours. Its way begins on a MeshCore channel with frames of 127 bytes, 20% loss, and 1% duty in windows of 10 minutes.

**Test.** `known_issue_a_long_text_crosses_a_lossy_channel_of_short_frames` plays `tests/late/55100241`.
