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

**The target of 50 ms for "saved" was not met on real processes.** The first 160 s of `storm` on 250 processes gave 20 ms at p50 and 79 ms at p99, and a second run 35 and 119 ms. 0.4.0 gave 5 and 32 ms.
The machine had 32 cores and one disk, and other work kept its load between 65 and 180. We had no idle machine. A mirrored text waits for a round trip and the mirror's sync, and 2% of round trips lose a packet.

## Choices

**Who says that a node is alive.** We weighed three ways, and built the last. A route outlives its node, as radios find a fault only by sending, and need two witnesses. A probe by the mirror needs a shared channel.
A note from the ward crosses any path, and costs air only while a link is cut and copies are held. It also fails in the right way for a ward that hears and can't transmit. Its last form tells an old mirror that its copies are stale.
Earlier trials had promoted on suspicion: treating all that came from a dead node as a first copy raised `nights`' texts over an hour from 7,150 to 12,058. They also showed that a copy must keep its old place, with a median of 805 s against 1,798 s.

**Hand back, or send on.** A mirror could simply send what a restarted ward lacks. But the text would then wait on one disk with no repair, and a ward that had only picked another mirror would have its whole backlog doubled. Handing back costs a duplicate that the ward drops.

**Where "saved" waits.** Texts that leave by IP get 20 ms to do so, and most never need a copy. With no such timer, a link that is silently cut leaves a saved text on one disk until that is noticed.

**One helper for sync.** `common/sync` sends each row as it stands, so loss, repeats and overtaking need no log. Its random test found that a late message from a replica's earlier run could leave two tables apart, so a change of run now brings a new comparison.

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

Renaming at a stop stays. A backup of a node's whole folder has the second folder in it, and would cut both short. Rolls and orphans stay too, as they also bring back alerts, plans and calls, and the mail that only a backup has.

## What is left

A file's record doesn't say whether it has come back, so a ward that returns sends its files again. A mirror that was off while its ward finished and then died sends stale copies, which apps drop.
A radio node with no link has only its own machine.
