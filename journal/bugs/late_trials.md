# A fault trial settles only after more than a day

**Traced and shortened, and still open.**

**Found** earlier, by the random fault tests.

**How it shows.** At 85cb530, trials 21051351 and 21096015 settled only after 27 and 50 hours. At 82c17c2e the first took 55, as the receipt for message 71 came late. Nothing is lost.
The second took 12.5 hours at 33bd507a, and is among the saved trials in `tests/stranded`. No change was aimed at it, so its cause may only have been dodged.

**Cause.** In 21051351 one node joins two channels, and may send about 100 frames of 32 B an hour on the slower. Its lane for receipts held 50 to 80 bundles from the third hour to the 28th.
Four apps are restored, eight times in all. Handshakes and first contacts then take 27 KB, where all texts take 4.5. Nodes also go on repairing what those apps have forgotten, as no app can open its receipts.
There were 240 repairs by radio. Those of emergencies, and the receipts that they earn, went ahead of that lane every four hours, whatever the backlog.

**Fix, in part.** Once an emergency has been sent again and its wait has grown to an hour, a backlog explains its delay as it does a text's. A node on its way that is down still brings a copy at once.
Hours until all had settled, on the trial's own seed and the next two or three:

| a backlog explains an emergency's wait | 21051351 | 3033701 | 31000321 |
| --- | --- | --- | --- |
| Never, as before | 43 to 55 | 14 to 22 | 13 to 18 |
| From an hour, after two copies | | 14 to 19 | 14 to 18 |
| **From an hour, after one copy** | 36 to 42 | 12 to 14 | 13 to 18 |
| The same, and it explains 24 hours in place of 12 | 34 to 36 | | |
| From an hour, even before the first copy | 35 to 40 | 10 to 12 | 9 to 19 |

The last row is the fastest. We left it, because on a slow channel the first wait is already over an hour, so an emergency that was lost with no sign would wait 12.

**Cost.** An emergency that is lost twice with no sign, under a backlog that lasts, can wait up to 12 hours longer for its next copy.

**Left.** A restored app could release mail that it has forgotten only on a receipt that it can't open, and so can't trust. Fewer handshakes were tried in [late-seeds.md](../late-seeds.md).

We also tried sending no receipt for a duplicate in a series that its sender has left, as nobody can check one. On 21051351 and the next two seeds that took 42, 35 and 36 hours to 33, 33 and 34. It was not kept: it is still over a day, and an app that
has gone back to an old series unawares would wait hours for a receipt that was lost.

**Untaken calls.** Seed 51007570 takes 25 hours, where 85cb530 takes 11. It has eight calls that nobody takes, and two of its five dispatchers live behind a channel that allows 6 s of air in ten minutes, as does the late text's recipient.
Nodes send calls on 480 times, and emergencies take 103 KB of air where texts take 38. About 140 of them are queued again in the 13th hour, and the texts wait behind each such wave. This is [what the reworked calls cost](../cost-of-fixes.md).
`known_issue_calls_that_nobody_takes_hold_no_text_up_for_sixteen_hours` plays it. We tried these at b31babc7, on its own seed and the next two:

| change | hours until all had settled |
| --- | --- |
| None | 21, 28, 26 |
| A backlog explains 24 hours of an emergency's wait, in place of 12 | 21, 27, 26 |
| It explains the wait even before the first copy | 21, 28, 26 |
| A node's repeats of a call are 7 times as far apart | 22, 23, 28 |
| A node never repeats one | 20, 27, 25 |
| A: no fresh call is sent on for being stuck for 20 s | 19, 18, 18 |
| B: none is sent on for a slow way, or for a dispatcher who is at that node | 18, 24, 25 |
| A and B | 12, 20, 13 |
| A and B, and no repeats | 12, 14, 13 |

So repair is not the cause. Each node at which a call waits for the air sends a copy to another desk, and that copy waits and is copied in turn. 85cb530 had rule A and lacked B.
None of these was kept. Those that help take away what gets a call past an unknown fault or a closed window, and a late call is worse than a late text.

A second attempt, at d132dea5, bounded both rules for each call at a node. That gained little, so we counted what the desks send. A desk tells every dispatcher whom a copy lists that it keeps the call, by an emergency letter, and does so for each further copy.
With the first bound below, eight calls still came to desks 279 times, and brought about 330 such letters. 0.3.0's program settles the trial's seed and the next eight in 9 to 11 hours.

| change | hours, on its seed and the next two | range on nine seeds |
| --- | --- | --- |
| None | 21, 27, 27 | 20 to 28 |
| C: a waiting call goes on only to a dispatcher for whom this node has had no copy | 18, 26, 22 | 18 to 27 |
| C, and a node sends each call on only once for waiting | 17, 19, 23 | |
| The letter for a further copy goes as a text | 19, 23, 25 | |
| D: no such letter while an earlier one to that dispatcher is unacknowledged | 17, 23, 21 | 16 to 23 |
| C and D | 18, 19, 21 | 16 to 21 |
| D, and none for a further copy that lists this desk | 13, 22, 22 | 13 to 22 |
| D, and none until the call's age has doubled | 16, 18, 21 | 16 to 23 |
| No letter for a further copy | 12, 20, 19 | |
| Nor an answer to its caller | 12, 13, 15 | |

None was kept. The last two only show what is to be had: a desk that passes a call on again needs that letter, and a caller needs that answer. The rows that pass the test do so on its seed alone.
Left to try: a copy names the dispatcher who passed it on, and only she gets the letter. That changes a call's form on the wire.

**Earlier seeds.** Of 22 that had left the lists untraced, 21 pass and are in `seeds.rs`. Seed 7334035 takes 17 hours, which is within the calm. Seed 2049995 takes 28, and
`known_issue_a_megabyte_crosses_its_windows_within_a_day` plays it. Nothing is stranded there: its two residents are joined only by a link of 9,600 bit/s that is up for 15 s in every 15 minutes, and one sends 678 KB over it.
Mail arrives steadily through 112 windows, at 6 KB each. A window holds 18 KB, and the first delivery in any comes after 4 s of dialling, so a day would take a seventh more than we now get from each. That is work on speed, and was not tried.
Three more from 2015412 to 2083462 were never named.

**Tests.** `an_emergency_is_probed_only_once_under_a_backlog_of_hours` counted 7 or 8 copies of three emergencies before the fix, and allows 3. `known_issue_a_trial_with_many_restores_settles_in_half_a_day` plays `tests/late/21051351`.
It fails on anything but lateness, a pass too.

**Seed 56000977** is of this family. A text is shown, and its sender never has the receipt. It fails at d132dea5 too, passes at 85cb530, and passes without its eight calls, on channels with 1% duty. We traced it no further, and tried no fix.
`known_issue_calls_that_nobody_takes_hold_no_receipt_up_until_it_expires` plays it.

**The megabyte's windows, traced.** In one window of seed 2049995 the link is busy for most of its 15 s, with mail both ways. One end writes for 12.8 s, after 2.2 s of dialling and greeting. About 8 KB of that are pieces of mail, each with 188 B of wrapping to its 1,024. Custody marks take over 2 KB, at 168 B each, and the news of a fresh session about 1.5 KB. What is under way when the window closes is sent again.
So that mail waits for a full link, and not beside an idle one. Trial 99001985 has a link of the same kind, and was not traced. Merging the marks that queue behind an end's own pieces might gain a seventh. It was not built.

**Two saved trials became late again** when other changes altered their histories. Each had a cause that was older than those.

| trial | cause | cure | hours, before and after |
| --- | --- | --- | --- |
| 8010918 | A full gateway refused its neighbour's mail both by link and by air. Each refusal by link reset the wait for the next try by air, and the answers to those took the duty that it needed to empty its store | Tries by air keep their own gaps (`core/src/transit/refusals.rs`) | 28.1, 3.7 |
| 9082119 | Gateways with untaken calls asked other desks for room every 20 minutes, all day and ahead of all texts, at 1% duty. That was about 300 of their 471 notes | By radio the gap grows to half of the newest call's wait, up to two hours, and the question stands for longer (`core/src/apps/desks/room.rs`). A desk that restarts may so offer room up to two hours late, for calls that have waited for four | 24.4, 17.3 |
