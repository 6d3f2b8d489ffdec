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

Six emergencies took over 12 s, and each was for someone who had come to the shelter one or two minutes before. Thirteen people a second is five times the pace of the `shelter` story. We guess that their homes had not yet heard that it was crowded, and did not trace it.
