# Finding people who have fled

## The problem

A card names only a home. In an evacuation the home is destroyed, the fiber is cut, and the sender has no way to
learn where the recipient went. A signed note is about 107 bytes, several times a text, so it can't go everywhere
by radio.

## The first design

`harbor sim` on the project's 200-node `evacuation`, seed 1, with 19,078 messages. The losers are in
[experiments/node](../experiments/node/README.md).

| design | never shown | airtime | notes' share of the air | p99 after the first minutes |
| --- | --- | --- | --- | --- |
| Notes and mail wait for the home | 802 | 21,973 s | 24% | never |
| Both go down the home's order of heirs; a note is sent once | 19 | 16,637 s | 11% | 1,316 s |
| Notes are also refreshed, one at a time | 0 | 20,759 s | 24% | 1,075 s |
| A sender's app also says where it last saw its contact (chosen) | 0 | 20,668 s | 24% | 1,129 s |

Heirs do nearly all the work. Refreshing is needed for the notes that reached the home just before it drowned, and
it more than doubles their cost. Refreshes go on for as long as the run does, and these two runs were long.
The app's hearsay cut trips to an heir from 3,736 to 3,233, and changed little else.

## What went wrong

- Refreshes first drew on the budget for repair, and each waiting note retried on its own timer. Hardly any left, and
  13 messages were never shown. Now a node has one queue, oldest first, which is also the order of risk.
- We took shared mailboxes for a rarity. With 16-bit hints, 333 residents of one home make about 0.85 pairs. So
  most gateways have a pair, and a node that knows one twin's note will divert the other's mail. A bundle now has a
  stage that only rises: open, diverted, direct, final. Mail that an app declines goes to the home as direct, and the
  home sends each twin a final copy.
- In every variant that settled, the run ended at about 32,400 s. One resident's receipts were being diverted to a
  twin, whose app took them for old receipts of its own, which it can no longer check. An app now answers `Stale` to
  those, and a diverted one goes on to the home.
- An heir saw a way home through a sibling, whose radio had given up on that home. They passed one bundle back and
  forth 768 times in half an hour of a test. Mail that comes to an heir now outranks its own radio for 5 minutes.

## The tail at 750 nodes

We logged every routing of every repair in the reference `evacuation`. Mail for two drowned districts passed one
bridge at their edge, and stuck there in two ways.

| change | the run ends at, seeds 1 to 3 |
| --- | --- |
| Repair's pause is capped ([repair.md](repair.md)), and the radio remembers how long a neighbour has been silent. The bridge had tried dead neighbours in turn, and forgotten the first before it reached the last | 23,840, 31,912, 13,286 s |
| A note that left after its home was known to be gone is not refreshed for 12 h | 23,482, 26,382, 13,063 s |

The second way is that the bridge has no duty left for receipts and repairs, which then move in bursts an hour apart.
We blamed refreshes. Fewer of them helped on seed 2 only, and on seed 1 the bytes of notes did not fall.

The 12 hours were later taken out. A home that had been out for only minutes looked lost too, and then did not hear of a
move for half a day: 20 of 200 slow fault seeds settled after 12 h for that reason alone.

## Not going to the edge

Every sender tried a lost home first, so all of its mail and notes passed the edge of the drowned district. Three bridges sent
more than any other node, and over a quarter of all bytes were bound for dead nodes. Yet news of the silent modems had already
reached the senders, who used it only to choose among ways. Now an outage of over 200 s blocks the way from afar.

| `evacuation`, seeds 1 and 2 | p99 of later texts | the run ends at | airtime |
| --- | --- | --- | --- |
| Before (dc32c3f) | 5,896, 7,643 s | 23,472, 26,505 s | 94,480, 102,260 s |
| With [searching](searching.md), and no 12 h wait | 7,210, 7,756 s | 26,033, 32,953 s | 100,560, 115,590 s |
| Blocked from afar | 1,527, 2,092 s | 16,089, 15,994 s | 85,932, 95,043 s |
| The same but for emergencies, and with news of a return (chosen) | 1,471, 2,532 s | 14,924, 16,233 s | 84,821, 96,436 s |

A belief lapses within an hour, and then some mail goes to the edge and renews it. Without news of a return, a district that
came back would get no new mail for that hour.

The second checker counts 5 and 16 "local" refusals in the first row. We looked at all 21. Each was a photo between two
people from one drowned district, refused as overload while the sender was in one shelter and the recipient in another, or on
the way to it. That checker goes by homes, so the messages were not local, and the refusals were right.

## Stale notes

Only the home's note is refreshed. Any other node's may be stale for good, and three fault seeds stranded mail that way.

| seed | what happened | rule now |
| --- | --- | --- |
| 2610 | A node on the way to an heir believed that the resident was still there. Only mail with no heir ever left a visited node | Mail waits for good only at its home |
| 9444 | A trail of notes used up a receipt's stages, and it stayed where the trail ended | The same |
| 37228 | Such a trail ended at the home, which knew better and could not send it on | Mail for the home is never final |
| 5959 | The home's store was full of a resident's mail, and had no room for the note that would have emptied it | A note is read as it arrives |

Terms away from home end at round times on the node's clock, and not at round ages. The radio rounds ages down, so a bundle that
came straight back could otherwise fall short of the same age for ever.

## Only the keeper redirects

That design held on the grid. On `shore`, `evacuation` left 8,198 messages unshown after 12 hours, with notes and headers on over half of
the air. Any node redirected on a note, so a key with another's hint took 20 of their 20 receipts. And a 1 MiB gateway, which remembered
256 absent residents, showed 1 of 500 texts to a crowd that had moved.

Now mail goes to its keeper, and a shelter tells that keeper of its visitors in batches, with 8 bytes of each key and no signature, within
6 B/s. The router says who the keeper is, so a shelter tells a new one at once, and refreshes are only for a lost disk. The directory is
bounded by memory, and only its copy on disk by the quota. The 500 texts are all shown.

`harbor sim --modem sx1262`, seed 1. The losers are in [experiments/mail](../experiments/mail/README.md). The `grid` and `shore` rows are
the reference `evacuation` at 97d0801. On `mesh` it had not ended after 19 minutes, so those rows are the project's own at 200 nodes, at b953071.

| design | map | never shown | p99 of later texts | notes' share of the air | airtime |
| --- | --- | --- | --- | --- | --- |
| Batches (chosen) | `grid` | 0 | 1,601 s | 2.3% | 99,086 s |
| | `shore` | 0 | 6,030 s | 5.1% | 99,679 s |
| | `mesh` | 0 | 1,444 s | 3.0% | 12,462 s |
| One signed note a bundle, in the same share | `grid` | 19 | 15,125 s | 11% | 119,613 s |
| | `shore` | 178 | 15,674 s | 22% | 127,053 s |
| | `mesh` | 0 | 6,512 s | 16% | 15,763 s |
| Batches, and no word from the sender's app | `grid` | 0 | 1,577 s | 2.1% | 104,505 s |
| | `shore` | 0 | 6,217 s | 4.9% | 103,460 s |
| | `mesh` | 0 | 1,371 s | 3.1% | 12,859 s |

The p99 includes the 10 to 30 minutes for which evacuees are offline. The app's word saves 3 to 5% of the air. It comes from the true
recipient, end to end, so we did not build a notice from the keeper to the sender's node: a bundle does not say which node that is.

The price is trust. A captured node can now forge a note, where before it could only drop what passed through it. Its word lapses in a day.

We hoped to lose a third of the code, and did not: these files and the mailbox went from 778 lines to over 900, and from 20 constants to 15.
Diversion on the way and the refresh queue went, and batches, fair eviction and copies by shortcut came.

| what went wrong | fix |
| --- | --- |
| Repair took "the home is not where it went" for evidence of loss. It was 25% of the air on `shore`, and 32% on `grid` | It judges the way that the bundle took |
| A home that an IP path reached forwarded every timed repair over the air: 1,703 for 128 texts | Batches flood once over IP, so the origin knows the far end |
| A receipt that no app could open went between keeper and shelter for its lifetime | It is dropped, and repair replaces it |
| A shelter restarted just after a move, or a home was out for 20 s and its heir got the note. Mail waited for the refresh | The shelter tells again after a restart, and the heir keeps the batch for the home |
| Each duplicate began a new term, and one receipt took 30,858 s. We had deleted the round times above as needless | They are back |
