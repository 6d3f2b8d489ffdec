# Spreading alerts and plans

## The problem

A warning to 40,000 residents, sent as texts, took 11.5 hours, and a revocation needed a visit to each of 750 nodes. Both are one signed thing that every node
should get. On the grid that is 12 channels from end to end, in 30 s, with 5% of frames lost and every channel full of emergencies or 14 s turns of texts.

## What was chosen

[The manual](../docs/internals/routing.md#alerts-and-plans) has the rules. Three choices carry it.

- **An election, not a fixed tree.** A tree from the plan needs the origin and the state of the fiber, and a second mechanism for a dead branch. An order
  among those who got it together needs neither, and the next in line is the repair. The fixed tree was not built.
- **A fountain code, not numbered fragments.** On a channel of 36, some member misses one of two frames 97% of the time. One spare symbol mends every
  single loss, and two senders who start together share the work without agreeing on it.
- **Sign the plain text, and pack only between nodes.** The text model takes a 360-character alert from three frames to two, and a phone without it can still check and read one.

## The variants

These are the reference `alerts` storm on `sx1262`, cut short: one alert at 90 s, in the burst, and one at 200 s, behind the backlog. The figures are each alert's p99 in
seconds, the bytes of symbols for both, and the emergencies' p99. The radio changed between the tables, so compare only within one.
[experiments/spreading](../experiments/spreading/README.md) has the switches. Each row is one run, and a rerun after any small change can move a p99 by 10 s.

| `grid`, seed 51 | first | second | bytes | emergencies |
| --- | --- | --- | --- | --- |
| No alerts | | | | 3.6 |
| Election, one spare, flash news | 8.2 | 22.4 | 35,494 | 3.8 |
| No push: Trickle and requests alone | 64.8 | 71.8 | 41,559 | 3.8 |
| No election: all who have it contend | 18.3 | 36.8 | 175,345 | 4.4 |
| No spare symbol | 7.9 | 22.5 | 31,300 | 3.6 |
| As prompt news, with its pauses | 8.3 | 57.8 | 32,346 | 3.6 |

The spare hardly moves the p99, as gateways share what any of them hears. It is kept for those who have only a radio: without it the last resident waited 35 s, against 23.

A modem can't give news back once it has taken it. So a rival who tires of waiting commits a frame, and then collides with the first as both cut into a turn of texts.

| `grid`, seeds 51 to 53 | worst of six p99s | bytes |
| --- | --- | --- |
| 1.5 frames for each rival | 34.9 | 28,916 to 52,925 |
| 3 frames | 26.3 | 26,652 to 33,738 |
| 6 frames | 26.5 | 24,807 to 28,854 |
| 3 frames, and a window of 4 slots in place of 16 (chosen) | 19.8 | 26,594 to 31,557 |

The same flaw had every member's summary wait for one busy channel, and all speak when it cleared. A summary that isn't taken soon now chooses another time.

## One frequency

Here an alert does slow emergencies, as a broadcast has no request to clear the way and every frame is hidden from somebody. It is a trade, and no variant escaped it.

| `mesh`, seeds 81 and 82 | first | second | bytes | emergencies |
| --- | --- | --- | --- | --- |
| No alerts | | | | 21, 20 |
| All nodes alike | 93, 74 | 86, 70 | 104,000 | 47, 58 |
| Leaves repair only in a lull | 109, 47 | 75, over 130 | 63,000 | 34, 28 |
| And a push needs half the neighbours | 66, 83 | 127, over 130 | 41,000 | 27, 25 |
| Leaves never push | 151, 137 | over 130 | 43,000 | 21, 31 |
| Leaves push 12 frames late | 94, 68 | 87, 122 | 54,000 | 24, 24 |
| And ask anyway after 30 s (chosen) | 116, 73 | over 130, 105 | 55,000 | 28, 27 |

The last step costs emergencies a little. Without it, a few residents of `shore` still lacked an alert after 130 s.

### Crossing borders

That design took 153 s. A trace showed where: the map is twelve borders long, a border often has one or two pairs of gateways in range, and most symbols were spoiled on their way across. An island that missed the push
waited 15 to 30 s for a summary. These runs keep all the emergencies and an eighth of the other messages, with an alert in the burst. "Over 100" means that the run ended first.

| design | seeds | alert p99, s | emergencies' p99, s | the same with no alert |
| --- | --- | --- | --- | --- |
| Broadcasts alone | 81 to 86 | Over 100 on five | 20.1 | 14.5 |
| Islands pool their symbols, and texts keep quiet | 81 | 88 | 20 | 16 |
| And border pairs repeat a short offer until it is answered | 81 | 96 | 17 | 16 |
| Every border pair hands it over as an emergency | 81 | 37 | 31 | 16 |
| And broadcasts wait for a lull of six exchanges | 81 to 86 | 57 | 28.3 | 17.0 |
| Only a tree of the pairs, with no lull | 81 to 86 | 44 | 24.2 | 14.5 |
| The tree, and a lull of six | 81 to 86 | 54 | 23.1 | 14.5 |
| The tree, and a lull of three (chosen) | 81 to 86 | 57 | 20.9 | 14.5 |

The emergencies' figures differ by 5 s or more from seed to seed, so the last three rows are close. The last four also delayed the first summary and the leaves' pushes, which we left out of the product.

I expected the offers to work as a request and a grant do. They jammed each other instead, as only the radio's own exchange makes hidden neighbours keep off. Handing the alert to that exchange was the gain.
With every border it crossed 66 times where 29 would do, which doubled the emergencies' load for 25 s. So we use a tree, although every border is about 15 s faster.

**What bounds it.** Twelve handovers take 2 to 4 s each, and the lone nodes then wait for a broadcast that must yield to emergencies. Letting them overhear the handovers would cost no air, and is untried.

A test with a dead partner found that polling it left the broadcasts no lull for a minute. An alert now waits while its partner is in doubt.

## A stall on the grid

One run on 750 real processes had a p99 of 55 s, as one desk's island got an alert 45 s after its neighbours. The simulator does the same now and then, so we put five alerts into each burst and traced one.

- Two of a push's three symbols collided, so all 30 members lacked the same one. They all asked within 2 s, the requests collided, and the answer was one symbol.
- After 25 s a summary is routine news, which waits for the end of the wave.

| `grid`, seeds 51 to 53 | p99 of each seed, s | of 15 alerts, over 30 s | worst, s | emergencies' p99, s |
| --- | --- | --- | --- | --- |
| Before | 24, 49, 37 | 5 | 72 | 3.4 |
| Requests spread by the number of neighbours, and a spare in each answer | 17, 20, 36 | 5 | 123 | 3.5 |
| And summaries at doubling times, pressing for five minutes (chosen) | 20, 29, 24 | 2 | 53 | 3.5 |

So an alert in the burst can still miss 30 s. On three fresh seeds of the whole story the p99 was 19, 18 and 40 s, and we did not trace the last.

## Health

Health shares the tap that puts messages into the carriers' news, and nothing more. Its reports are unsigned, come from every node, are wanted only at gateways and
may be lost. A bulletin is the opposite in each respect, and no summary could list 750 changing reports.
Joining them would add a second mode to each of the spread's rules, and delete only health's 130 lines for the air, so they stay apart.

## Plans

A plan of 1,000 nodes has 32 KB of keys that don't compress. A revocation changes a serial, a flag and a signature and drops a key, so copying runs of the old bytes
gives one frame, and needs no knowledge of the plan's fields. The result is checked as any plan is.

A new operator's key first seemed to need only the old key's signature. That fails in both cases that matter: a lost key can't sign, and a thief can. So a plan may name a spare, which
alone signs from then on. A thief could also sign the highest serial, so each handover starts a new range, and every comparison of serials stayed as it was.

## Wrong guesses

| guess | what showed it wrong |
| --- | --- |
| A node that is revoked by mistake can pass the next plan on, as it still hears it | A test of three nodes. The node behind it dropped its frames. News from a revoked member is now hearsay, which can only offer something signed |
| Keeping a plan's difference on disk is harmless | 60 of 3,900 fault seeds. After a crash in the 15 s before the plan was run, the node knew the difference's id and so ignored it for ever. It now applies kept differences as it starts |
| One allowance for each key is enough | Reading the code: a node that had just fetched a day's alerts would hold a new one back for as long as they cost. Old alerts have an allowance of their own |

## Alerts that waited for duty

Flash news may spend only what prompt news may. On the project's own `shore` seed 1, the trunk modems into four towns had spent all of their allowance within 2,000 s, and 4,356 residents
lacked the third alert. We thought that alerts needed a reserve of their own. A trace showed texts spending the last second: the story publishes a plan, each node's radio then started afresh
with the duty reading of its first minute, and so emergencies had lost their reserve too. The radio of a new plan now takes over what the old one has spent.

The manual's figures for alerts are from 0782a67, and those for a revocation from dcb6613. At 2214eed `shore` seeds 1 and 2 had a p99 of 14 and 20 s, which we have not measured again.
