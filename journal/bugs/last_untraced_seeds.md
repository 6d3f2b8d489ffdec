# Three fault seeds failed, and were traced only later

Found by playing 12,000 seeds from 57,000,000. One more, 57006559, is the known line that a forger brings after a restore, and passes without its forger. The trials below pass at 85cb530, and the first two fail at d132dea5 too.

| seed | verdict | what the shrunk trial has |
| --- | --- | --- |
| 57002587 | At 2,876 s no disk holds a bundle as its custodian | A gateway that is rolled back, a text, an emergency that lives for 1,800 s, and their sender, who leaves at 484 s. Both are shown by 525 s, so the bundle is a further copy, or no message |
| 57002694 | A sign of a restore of the sender, where there was none | A restore of the recipient, and a lossy link |
| 57010783 | A gap is left pending for too long after its expiry | It was not shrunk |

**57002587.** A log of what each disk held showed a receipt that lived for 1,920 s, and was dropped 0.4 ms before its end. Its record had the time of writing rounded down to a millisecond, which is now rounded up. The rollback had no part in it.

The other two pass since the conversation's log replaced series and the line for mail that can't be opened.

**Tests.** The fault simulator's `stranded.rs` plays the saved trials.
