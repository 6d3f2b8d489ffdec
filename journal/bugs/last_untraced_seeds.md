# Three fault seeds fail, and are not traced

Found by playing 12,000 seeds from 57,000,000. One more, 57006559, is the known line that a forger brings after a restore, and passes without its forger. The trials below pass at 85cb530, and the first two fail at d132dea5 too. **They are open, and no fix has been tried.**

| seed | verdict | what the shrunk trial has |
| --- | --- | --- |
| 57002587 | At 2,876 s no disk holds a bundle as its custodian | A gateway that is rolled back, a text, an emergency that lives for 1,800 s, and their sender, who leaves at 484 s. Both are shown by 525 s, so the bundle is a further copy, or no message |
| 57002694 | A sign of a restore of the sender, where there was none | A restore of the recipient, and a lossy link |
| 57010783 | A gap is left pending for too long after its expiry | It was not shrunk |

**Tests.** Three `known_issue_` tests in the fault simulator's `stranded.rs`, which play the saved trials.
