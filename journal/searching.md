# Bundles that lose their way

## The problem

The [fault simulator](fault-simulator.md) kept finding mail that never arrived though the survivors were connected.
Earlier patches had each cured one kind of loop. We logged every routing decision of the nine seeds that were
left, and most had one cause: the radio's routes rest on beliefs, and neighbours hold different ones.

| seeds | what the log showed |
| --- | --- |
| 9412 | One cut fiber link. The radio knows only of whole islands' fiber, so five gateways each counted on another's |
| 3494 | The recipient was at a relay. Its nearer gateway was dead, and nodes two hops off disagreed about the other |
| 2825, 7189 | The only way left needed a window, in a region where the plan says that none is needed |
| 5460 | Bundles went back and forth between a bridge and a gateway whose links were cut |
| 2610, 9444 | No loop, but stale notes. See [whereabouts.md](whereabouts.md) |
| 4947, 4986 | Not routing. Repairs of emergencies starved a 1% channel, and two modems collided in step |

Of these, 3494, 2825 and 7189 were read from their paths and shrunk trials, and not decision by decision.

## Options

| design | verdict |
| --- | --- |
| More patches to the beliefs | Each had cured its seeds and left others. No argument says when that ends |
| Flood a bundle that has long had no receipt | Not built. Mail for everyone whose phone is off would be flooded over 600 radios |
| Link state over the radios | Not built. It costs airtime in every storm, to mend a rare case |
| Depth-first search, with the visited nodes in the bundle | Not built. A dead target costs a visit to every node |
| The bundle carries the failures that it has met (chosen) | Loop-free by construction, and free until it is needed |

With the same plan and the same failures, all nodes work out the same distances. Each hop lowers the distance or adds
a failure, and there are at most 24 of those. It also sees links, windows and radios in one graph, which nothing else does.

It replaced five mechanisms: rests that grew with detours, the heir after 15 detours, disputed exits, a gateway's
news that its links were broken, and waypoints toward windows. Taking out the news changed the mean settling time of 200 slow seeds
from 21,236 to 21,355 s. Taking out waypoints changed that of 948 seeds with windows and radios from 2,629 to 2,676 s.

## Choices within it

The figures are mean settling times of about 200 seeds that had been slow or had failed, so each row has its own baseline.

| choice | tried | result |
| --- | --- | --- |
| Detours before a search | 4 (chosen), 2 | 23,795 and 23,743 s |
| Search at an age of 4 h, whatever else | Yes (chosen), no | 23,795 and 24,135 s. It is kept for the argument: it catches loops with no visible detour |
| Obstacles when it turns to an heir | Dropped, kept (chosen) | 13,714 and 13,642 s. In seed 105501 dropping them cost a second trip over a 1% channel |
| Age at which a blocked bundle searches | 1 h (chosen), 4 h with the other ages raised too | 14,306 and 14,691 s |

Fiber that a node can't see costs more than any radio way. At a finite price, a bundle in a storm would visit one cut link after another.

## What went wrong

- Searching made `evacuation` worse: its p99 rose from 5,896 to 7,348 s. We blamed the searches, and with a tenth as many it
  was still 7,050 s. Counting bytes by sender showed that all mail for three drowned districts went in and out through three bridges.
  [whereabouts.md](whereabouts.md) has the cure, after which searches cost that run about 3% of its airtime.
- The first version drew a chart for every bundle at every wake. One gateway that was cut off with 2,000 old texts took over 251 s of CPU
  to simulate, where it had taken 4.7 s. Remembering legs made that 33 s, and asking first what this node reaches at all, 8.4 s.
- We took seed 4947 for a loop, as its bundles made thousands of hops. They were siblings passing a queue to and fro over Wi-Fi, which is free.

## Stores that block the way

A way can also be shut by a node that is up. In seed 18895, mail for someone who had left for good filled a 32 KiB bridge, and
nothing else passed. Senders had shares of a store, and destinations had none. Now each mailbox has one at each target. The target
counts, or mail on its way to a home could block the same mail on its way back. We first counted in 256 hashed slots, and one of
1,000 innocent mailboxes then got no share at all. The count is now exact. It leaves out the copies that a node keeps for repair:
in seed 31322, those of a sender who had left shut the only way to their recipient.

That alone failed a test with 80 such texts. The refused were the oldest, so they filled every batch. We first had each rest for a sixteenth of
its age and go to the back of the radio's queue. That left links out, where the share made refusals commoner: with 11 MB waiting for one
absent resident, texts to their neighbour took 178 s over Wi-Fi, and not 0.01 s. Now one bundle tries for each destination, on any carrier.
They must take turns: while the first always tried, a photo that could never fit kept ten small ones waiting for 11 h.

## Still open

- Several absent residents can still fill a very small store between them, at 10% each.
- Every bundle finds its obstacles anew, after its four detours. A node could lend it those of the last one.
- Where only a search finds the way and nothing circles, a text waits an hour for it. So does an emergency's receipt, as each
  one is new and goes to an heir: in one such region the emergency was shown in 50 s, and its receipt took 1,430 to 5,270 s.
