# A gap stayed pending behind a text from a clock in doubt

**Found by** fault seed 99001680, and traced by a model. **It is fixed.**

**How it showed.** A text with a lifetime of 1 s expired on its way. The next one waited out a blackout of ten minutes, and its recipient then showed the gap as pending for minutes more.

**Cause.** A gap is timed from the writing of the message that reveals it. The nodes' age misses the time for which they were off, and the message's date makes up for that. But the sender's clock was 90 s ahead of its gateway's, and an app whose clock is in doubt gave no date.
So the gap was late by the whole outage. The short lifetime only let a trial see it: after an outage of ten hours, a gap of three days was ten hours late.

**Fix.** Such a sender now gives a reading that is marked as a guess, if the message may reveal a gap. It is the earlier of the device's and the gateway's, unless the device is over three days behind. The recipient uses it only to label the gap overdue, as it already did when its own clock was in doubt.

**Ruled out.** An ordinary date from such a clock would also place texts and report gaps as missing. To leave confirmed messages out of the gap's expiry would pass this one trial, and bring back [an earlier bug](confirmed_text_missing_early.md).

**Cost.** Those messages are 5 bytes longer. A slow clock at the sender or its gateway brings the label early. The message is still awaited.

**Left.** If both of those clocks are fast, the label is late by the lesser error, and at most by the outage.

**Tests.** `a_gap_is_overdue_on_time_after_an_outage_though_its_senders_clock_is_in_doubt` in the client's `gap_times.rs`, and the trial itself.
