# A second disk for every saved text

## The problem

An origin keeps a message until its receipt, so one that has made a hop is on two disks. Before that it was on one, and in a storm that lasts many minutes. `lost-gateways` destroys one gateway of each district after its senders' phones have died.
With 0.4.0 about 6,200 saved texts were never shown, each with a live Wi-Fi neighbour beside it. Mail between two residents of one home never got a second disk at all.

## What was built

[node.md](../docs/internals/node.md#the-mirror) has the rules. Figures are from `harbor sim --modem sx1262` with 250 nodes, one run each.

| story | figure | without | with the mirror |
| --- | --- | --- | --- |
| `lost-gateways` and `lost-gateways-later` on `grid`, seeds 9301 to 9303 | Saved and never shown | About 6,200 in the first | 0 in all six |
| The same on `shore`, seeds 9204 and 9205 | | | 0 in both |
| `storm-third` on `grid`, seeds 9101 and 9102 | Airtime | 35,539 and 36,382 s | 35,702 and 36,521 s |
| | Wait for "saved", p99 | 12 ms | 41 and 45 ms |
| | Bytes written to all disks, seed 9101 * | 167 MB | 208 MB |
| `flapping-wifi` on `grid`, seed 9101 * | Airtime | 50,712 s | 50,958 s |
| | Wait for "saved", p99 | 12 ms | 257 ms |

Starred rows compare 0.4.0 with a mirror that copied only a node's own mail. The other rows of `storm-third` compare one build with its mirror off and on.

In `flapping-wifi` wards vouched 1,990 times, and mirrors sent 2 copies. "Saved" waits its whole 250 ms there whenever a link has been cut and nobody has noticed yet.

## On 750 real processes

**On an idle machine "saved" takes 38 to 40 ms at p99, which meets the target of 50 ms.** 0.4.0 takes 4 ms. A mirrored text waits for a round trip and the mirror's sync, and 2% of round trips lose a packet.

We played the reference `storm` on `grid`, seed 8417, with its timeline cut at second 190: later lines were dropped, and an `end` added. That keeps the whole burst and 40 s more, and the fiber never returns.

    harbor run in --out out --modem sx1262

Release builds of 0.4.0 (`2b729214`) and of the mirror (`ed97e987`) took turns, three runs each, with a fresh `out` and no warm-up. They ran on an idle 32-core machine (a virtual AMD EPYC, with 128 GiB and one ext4 disk), with no real-time priority.
The reference checker found that every promise held in all six. Its waits are of the burst's 240,046 messages, and of the 708 emergencies among them that need a radio.

| figure | 0.4.0, run 1 | 2 | 3 | mirror, run 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| "Saved", p50, ms | 2 | 2 | 2 | 15 | 14 | 15 |
| p90 | 2 | 3 | 3 | 17 | 17 | 17 |
| p99 | 4 | 4 | 4 | 40 | 38 | 40 |
| The slowest | 17 | 14 | 16 | 258 | 258 | 257 |
| Emergencies by radio, p50, s | 0.797 | 0.827 | 0.813 | 0.848 | 0.867 | 0.831 |
| p90 | 1.679 | 1.688 | 1.828 | 1.848 | 1.808 | 1.813 |
| p99 | 3.013 | 3.099 | 3.422 | 3.340 | 3.495 | 3.221 |
| The slowest | 3.913 | 3.559 | 4.167 | 4.165 | 6.390 | 4.501 |
| Messages that need no radio, until shown, p99, ms | 36 | 35 | 32 | 35 | 34 | 34 |
| Refused, of 241,721 | 201 | 194 | 201 | 237 | 230 | 232 |
| Airtime, s | 1,707 | 1,724 | 1,737 | 1,732 | 1,763 | 1,751 |
| The largest node's memory, MB | 23.9 | 24.5 | 24.1 | 25.7 | 26.1 | 25.8 |
| CPU time with the apps, emulator and checker, s | 1,269 | 1,318 | 1,297 | 1,489 | 1,518 | 1,577 |

**Emergencies may be a little slower.** Their p50 rose by 35 ms in the median run, and all three runs lie above all three of 0.4.0. Their p99 went from a mean of 3.18 s to 3.35 s, but the ranges overlap, so three runs can't tell that from chance. The target is 3.5 s, and 5 s at worst.

The builds differ in more than the mirror, so no difference here is the mirror's alone. We did not look into the further refusals. This disk syncs quickly, and a slow card would add to both nodes' waits.

**On a busy machine the target was missed.** With other work keeping the load of 32 cores between 65 and 180, the first 160 s of `storm` on 250 processes gave 20 ms at p50 and 79 ms at p99, and a second run 35 and 119 ms. 0.4.0 gave 5 and 32 ms.

## Choices

**Who says that a node is alive.** We weighed three ways, and built the last. A route outlives its node, as radios find a fault only by sending, and need two witnesses. A probe by the mirror needs a shared channel.
A note from the ward crosses any path, and costs air only while a link is cut and copies are held. It also fails in the right way for a ward that hears and can't transmit. Its last form tells an old mirror that its copies are stale.
Earlier trials had promoted on suspicion: treating all that came from a dead node as a first copy raised `nights`' texts over an hour from 7,150 to 12,058. They also showed that a copy must keep its old place, with a median of 805 s against 1,798 s.

**Hand back, or send on.** A mirror could simply send what a restarted ward lacks. But the text would then wait on one disk with no repair, and a ward that had only picked another mirror would have its whole backlog doubled. Handing back costs a duplicate that the ward drops.

**Where "saved" waits.** Texts that leave by IP get 20 ms to do so, and most never need a copy. With no such timer, a link that is silently cut leaves a saved text on one disk until that is noticed.

**One helper for sync.** `common/sync` sends each row as it stands, so loss, repeats and overtaking need no log. Its random test found that a late message from a replica's earlier run could leave two tables apart, so a change of run now brings a new comparison.

**Third copies.** A text that waited at its home was lost if its origin's disk went, and the home's an hour later. We weighed two cures. A wiped origin could tell every home, but one that is rolled back doesn't know, and a destroyed one says nothing.
So a node now mirrors every message that has to wait there. These copies have a share of their own. With one share, days of mail for absent people would have left no room for a text that has no other copy. A holder reads the rank from the record's own flags, so no format changed.

That change shifted trial 51007570 to 17.0 hours, where its test allows 16. Its late text was lost with a rolled-back gateway, and its app's copy travelled as a repair. Our first guess was that the gateway took the sender for a newcomer, and counted on her last node. The app now says whether it has moved, which gave 16.3 hours.
A trace then showed the copy beginning a yield of 12 hours afresh at each hop. An old repair now waits only for the receipts that were there before it, which gave 15.2. Three other dice went from 13.4, 16.0 and 21.6 hours to 14.3, 14.4 and 18.3, so the trial is still near its limit.

## What failed

- **Copying only a node's own mail.** That gave 0 on `grid`, but on `shore` it lost 2 texts in `lost-gateways` (seed 9204) and 45 in `lost-gateways-later` (9205). All were from destroyed gateways, and we took them to be waiting for a trunk at another.
  A node with a mirror now also copies others' first copies that wait for its radio. Relays with only radios still have no holder behind them.
- **Asking a route whether it has a window.** A link that is still up just after its window closes has none, so mirrors were chosen across satellites. A photo took 13,604 s where the test allows 8,400. The router now keeps a reach of lasting links.
- **Meeting only when a node comes within reach.** In a triangle a node can be wiped and back before a second link is seen to drop. A ward now compares after any news of a link.
- **Telling a ward that comes back what was sent, and nothing more.** It had handed 31 of 60 texts to its Wi-Fi neighbour before the word came. Holding only what would go straight to its own modem changed nothing. It now holds all that needs air, for 3 s.
- **Taking a kept copy as proof that a message had left.** Once the fault simulator's audit stopped excusing what a mirror had, seed 78000115 of 500 found this. An app resubmitted to its wiped gateway, which then let the mirror drop the only first copy.
- **Copies of files under a user's quota.** The limit shows only as a failed write, which held texts up at every new try. A mirror now takes no files for an hour after its disk has failed.

## What it replaced

The second folder replaces the hard links that kept a covered log in reach. It needs no common mount, so it also works in a sandbox. It has only residents' own mail, and files only as room allows, where the links had the whole log. Origins repair the rest.

Renaming at a stop stays. A backup of a node's whole folder has the second folder in it, so that log [takes a new name at each sync](bugs/whole_backup_over_killed_node.md), and a copy that is put back lands beside it.
Rolls and orphans stay too, as they also bring back alerts, plans and calls, and the mail that only a backup has.

## What is left

A file's record doesn't say whether it has come back, so a ward that returns sends its files again. A mirror that was off while its ward finished and then died sends stale copies, which apps drop.
A radio node with no link has only its own machine.

## The whole storm

These are single runs of the reference `storm` on `grid`, seed 8201, with the mirror, the conversation's log and restarted apps together. Every promise held in each.

| | emergencies by radio, p99 | airtime | refused | unshown at 900 s |
| --- | --- | --- | --- | --- |
| 0.4.0, simulated | 2.8 s | 13,801 s | 218 | 0 |
| 41064952, simulated | 3.0 s | 14,202 s | 251 | 1 |
| A build shortly before that, on 750 real processes, at a load of about 80 on 32 cores | 4.2 s | | 252 | 1 file |

The airtime is 2.9% more. On another seed, restarted apps and the log together added 2.6%, but the mirror's own share was measured only in `storm-third`. On that saturated machine "saved" took 1.7 s at p99.
At 41064952 both `lost-gateways` stories again left nothing saved unshown, on `grid` seeds 9511 to 9513.
