# Three fault seeds fail, and are not traced

Found by playing 14,000 seeds from 54,000,000 on 06c4cc23. The others passed. **They are open, and no fix has been tried.**

| seed | verdict | at 198f8261 |
| --- | --- | --- |
| 54005077 | Message 29 could have arrived, and was never shown | The same, for message 28 |
| 54009887 | A gap is marked missing within its lifetime | It passes |
| 54012613 | The same | The same |

**Tests.** The two `known_issue_` tests of untraced seeds in the fault simulator's `seeds.rs`.
