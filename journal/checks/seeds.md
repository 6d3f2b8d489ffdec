# 5,000 fresh fault seeds, and the seeds that had failed before

A model traced these. It wrote none of the code that failed, and changed nothing in the checker.

## The run

`harbor faults --seed 91000001 --count 5000 --jobs 24` has wrong clocks, untold restores, lost callers and hung disks. It leaves out `takers`.
**4,998 passed,** with 309,280 messages. Half had settled by 1,280 s, 99% by 22,779 s, and the last by 43,211 s. One seed sounded an alert twice, and one misplaced a text. None reported a message lost or doubled.

The run was made before every fix on this page, and was not repeated. Only the seeds named here and the saved trials were played again.

## Causes

| seed | what failed | cause | now |
| --- | --- | --- | --- |
| 73001284 | A saved file was lost, while its sender was attached | A "saved" waited for a hung sync. Meanwhile the record proved corrupt, the app attached again, and its new submission was postponed. The old "saved" then came, so the app never submitted it again. Release 0.4.0 fails the same trial | Fixed. A node that recalls its senders drops the answers that wait for them |
| 61000522 | A saved call was lost | Its gateway was destroyed. The caller's device and her next gateway were both days fast, so her app took the call for expired | Fixed up to 14 days |
| 61001059, 74000457 | An alert never sounded | The reader's device was 4 days fast, and their gateway 5.8 | Both pass. A gateway that is ahead of the device by more than the alert's lifetime bears nothing out |
| 91002873 | An alert sounded twice | No disk had saved it, so its signer dated it again at a fast gateway. A restored reader's first copy had lain on a node that was off, so the two ages differed | It passes. The first copy may now seem younger |
| 91003199 | A text stood above two older ones, with no divider | Both apps were put back unnoticed. The sender used a number again that lay in a gap which the reader doesn't show | Fixed where dates tell. The seed still fails, as it has a clock in doubt and only 1.2 s between the texts |
| 74000395, 74001052 | An expiry was reported late | A restored app, on a device whose clock was put back, can't see how old its backup is | Both pass since the checker allows for [that limit](../../docs/limits.md#clocks), which was an earlier change |
| 54005077, with other dice | A file of 3 KB was never shown | It must pass a store of 32 KiB that stays 70% full, which is [the open part of an old bug](../bugs/bulk_never_reaches_radio.md) | Fixed since. It failed with 4 of the dice 1 to 22, and under 0.4.0 with none of 7 to 22. Why it is now more common was not traced |

Seed 73001284 no longer drew its failure, and only a trial that had been saved from an earlier build showed it. So a seed that passes again proves little.

For that reason 61000582 and 61000650 (out of order), 61000678 (refused, and yet carried) and 61000583 (never shown) were shrunk under 0.4.0. Each needs an untold restore, and both the seeds and the shrunk trials now pass.

**Not traced.** 72001036, 73000411 and 79000130 pass, and no failure of theirs could be had again on this code. The saved trial of 73000411 fails under 0.4.0, and passes now with 17 seeds for its dice.
It has a hung disk and a corrupt record at the sender's gateway, as 73001284 has, but nothing shows that the cause is the same.

## What stays, and why

Each has a line in [the known issues](../../README.md#known-issues) and a test that is expected to fail. All but the third are trials in `crates/lab/faults/tests/late`, of which the first two and the fourth are shrunk trials with their clocks or times changed.

1. **A call, if two clocks leap over 14 days.** Desks forget a closed call after that long. If the app sent it anyway, an old backup or a phone out of a drawer would bring a closed call back as open.
2. **An alert, if the device is as fast as its gateway, or faster.** The whole of seed 61000522 now fails on an alert, with a device that is a year fast and a gateway 5.8 days. To doubt every gateway that is behind would sound stale alerts after each power loss, which is far more common. The gateway's neighbours could tell the two apart.
3. **An alert that is dated again, if its second copy lies on a node that is off.** The reader can't tell it from a reminder in the same words. Its signer would have to mark it.
4. **An undated text from an app that was put back, at a restored reader.** It can't be told from a late copy of an old text, and no divider says so.

## After the fixes

2,000 further seeds from 92,000,001 were played at 41064952, with `takers` besides. 1,998 passed, with 127,471 messages. 0.4.0 passes both saved trials. Another model traced the two, with a log of each disk's holdings and of each refusal, and fixed them.

| seed | cause | fix |
| --- | --- | --- |
| 92000390 | A record at `gateway-0` was corrupt, and nothing had read it yet. Its mirror's disk was then full for a second, and the mirror dropped its copy, as the ward was in reach and "had" it. The audit was right. Had the ward been the origin, the message would have been lost | A mirror that needs room first asks for the row again, which makes the ward read it, and drops its copy only when that comes. `a_mirror_that_is_short_of_room_keeps_what_its_ward_can_no_longer_read` lost its text before |
| 92000610 | The file's home was down when it was sent, so it was bound for an heir. That heir's 32 KiB were 65% full of a visitor's copies, and it refused the file 123 times. The home was back after six minutes, but a bundle's target changed only when it had no route | Mail that is refused goes to whoever is the keeper now. `mail_that_a_full_heir_refuses_goes_to_its_home_once_that_is_back` failed before. The heir could also have passed the file on, [as in 54005077](../bugs/bulk_never_reaches_radio.md), and now does |

## Seeds from 96,000,001

2,500 were played at 47e1a039, with every kind of fault, and 2,493 passed. A model traced two, with logs of each disk's holdings and of each link's bulletins. Both were real losses, and no check was changed. Their whole saved trials pass after the fixes.

| seed | cause | fix |
| --- | --- | --- |
| 96000632 | The wrong clocks played no part. An alert waited at `gateway-1` for a link of 9,600 bit/s when that node took up a new plan, which made it forget what its links were owed. The session stayed up and the far end already ran that plan, so it never said again what it lacked | The alerts that a link is owed outlast the change. `alerts_that_wait_for_a_slow_link_outlast_a_change_of_plan` failed before |
| 96000738 | A record at `gateway-0` was corrupt, and its mirror handed it back and dropped its copy. The mirror's disk had hung, so it got no new one. The new record was then corrupted too, and only the sender's repair saved the text | A mirror with a hung disk keeps what it has handed back. `a_text_outlives_two_losses_of_its_gateways_disk_while_its_mirrors_hangs` lost its text before. The price is that the message may be sent again at each meeting while the disk hangs |

These failed later in the same run. Their saved trials were played again after the two fixes, and **none was traced**.

| seed | what failed | after the fixes |
| --- | --- | --- |
| 96001570 | Message 40 could have arrived, and was never shown | It still fails |
| 96001773 | An emergency with a lifetime of 300 s was called overdue within it. Its sender's clock was right, and its recipient's had been put right by four days 19 s before it was sent | It still fails |
| 96002044 | At 524 s, no disk held a bundle as its custodian | It passes, which may be luck |
| 96002081 | A text was placed out of order. Its sender was restored unnoticed, and both devices' clocks were wrong | It still fails |
| 96002086 | At 2,430 s, no disk held a bundle as its custodian | It passes since the audit knows of foreseen receipts, which may be luck |
