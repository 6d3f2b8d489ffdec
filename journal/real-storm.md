# Playing a real storm

## The problem

In the lab's storm every node stood, everyone stayed at home and every phone was on. Release 0.4.0 was quick there, and stalled for hours once any of the three was taken away. Only scripts outside the product could show that, so no test guarded it.

## What the lab has now

`harbor scenario` writes ten such stories. Each has a control, which draws the same messages and leaves the fault out. Nine are played in the tests with 50 nodes and 300 residents, and must leave nothing unshown. They assert no wait.
They passed before any of the work on waits, so they guard against losses and say nothing of speed. A phone in these stories looks only at a node that is lit. In the reference stories it may look at a dead one, which their judge counts as attached.

The fault simulator draws phones that come and go, and crowds. A crowd is no larger than the slowest modem could tell of in an hour, as a larger one is merely late.
The checker now also faults a message that is called overdue early while every clock is right.

| fresh seeds | build | failed |
| --- | --- | --- |
| 300 with only pockets and crowds | Before the work on waits | 0 |
| 500 with every kind | The same | 0 |
| 300 with the default kinds, and the rule for "overdue" | The same | 0 |
| 2,500 with every kind | 47e1a039 | 7 |

Three of the seven were losses, and one a wrong order, which are all fixed. Two were gaps in the audit, and one is a label that comes under a second early. [checks/seeds](checks/seeds.md) and [checks/seeds-of-crowds](checks/seeds-of-crowds.md) have the causes.

## On real processes

The reference generator's `storm-third`, seed 7101, has 250 nodes and 13,002 residents. We ended its sends at second 420 and brought the fiber back at 480. The busiest gateway, with 537 residents, was killed for good at second 90, and they attached next door within 10 s.
From second 150 to 300, 2,000 residents came to one gateway of another district, and 60 of them were then sent an emergency. It ran once, at 47e1a039 on `sx1262`, on 32 cores that other work kept at a load of 55 to 190.

| | real processes | the simulator, to second 600 |
| --- | --- | --- |
| Promises, by both checkers | All held | |
| Sent, refused, and never shown or settled | 80,595, 267 and 0 | |
| The burst's emergencies by radio, p99 | 3.4 s | |
| All emergencies after the cut, p99 and slowest | 72 and 147 s | 71 and 146 s |
| "Saved", p99 | 644 ms | 47 ms |

Six emergencies took over 12 s, and each was for someone who had come to the shelter one or two minutes before. Thirteen people a second is five times the pace of the `shelter` story. Their homes had not yet heard that it was crowded, which [is now quicker](quicker-hop.md#a-shelter-that-fills-very-fast).

## Where each figure stands

0.4.0 and 0703d36a were played alternately, three times each, on an otherwise idle machine of 32 cores. The stories and the judge are the reference ones, with the fresh seeds 7201 to 7203 and 7211 to 7213. Waits are in seconds.
The new build had up to 27 stories side by side and the old one 10, so their wall times can't be compared. Our limit of 380 s for each was too short: it cut off every run of `storm-long` on `shore`, of `siege` and of `calls`, and some others. `pockets` did not end within 600 s.
Later commits changed long urgent turns, rounds and passing mail, and were not measured here.

| story | figure | 0.4.0 | new |
| --- | --- | --- | --- |
| `storm-long`, `grid` | Texts' p50 | 1,205 to 1,254 | 1,002, 1,020 |
| | Their p99 | 2,124 to 2,491 | Not shown by second 2,700, in both |
| | First texts' p99 | 2,097 to 2,276 | 1,363, 1,358 |
| `storm-third`, `mesh` | Texts' p50 | 1,680, 1,495, 1,616, 1,466, 1,432, 1,478 | 1,417, 1,282, 1,402, 1,395, 1,322, 1,340 |
| | Their p99 | 4,070, 4,158, 4,234, 4,345, 4,049, 3,728 | 4,459, 4,215, 4,276, 4,496, 4,391, 4,192 |
| | First texts' p99 | 3,998, 3,966, 4,004, 3,996, 3,712, 3,387 | 2,033, 1,885, 2,022, 1,899, 2,024, 1,744 |
| | Emergencies' p99 | 10.7, 17.7, 11.7, 8.6, 10.3, 7.7 | 8.8, 8.5, 12.4, 8.7, 8.6, 14.7 |
| `storm` | Emergencies' p99 | 3.25, 3.12, 2.77 | 3.47, 3.50, 2.97 |
| `pests` | Texts' p99 | 1,981, 1,876, 1,936 | 2,224, 2,173, 2,097 |
| | Emergencies' p99 | 4.6, 4.3, 5.6 | 9.1, 5.6, 9.9 |
| `hotline` | Later emergencies' p99 | 5.9, 6.2, 6.3 | 7.4, 11.1, 9.5 |
| `storm-crashes` | Emergencies' p99, and unshown | | 13.9 and 553, 17.6 and 291 |
| The town of 189 modems | Emergencies' p50 and p99 | | 41 and 93, 48 and 120, 44 and 93 |

[The manual](earlier-figures.md#a-real-storm) has the other stories.

**Emergencies got slower** in `storm`, `pests` and `hotline`, which none of these changes was meant to allow. [quicker-hop](quicker-hop.md) has the cause, and what was won back. The slowest texts also wait longer, for [first texts](first-texts.md) and for the bytes that right dates and names took.
