# Taking turns where a hub hears every member

## The problem

Dozens of houses with one emergency each drew from two slots. One channel of 189 members jammed at one emergency a second, showed 0.2 a second when it was offered four, and stayed jammed.
In the *city*, which is that channel and its neighbouring towns, emergencies took 334 s at the median and 499 s at p99. Texts shared a channel evenly by member, so a hilltop with a long queue starved.

## What was chosen

Each member counts slots from the last sender to its own place in a ring. [radio.md](../docs/internals/radio.md#rounds) has the rules.

Earlier trials, by another model, had a hub announce a window that became such a ring. They gave 45 and 114 s in the city. We kept their order by bearing, their long turns and their price for queues of emergencies.
We left out the window and the hub's part, as a ring needs no estimate of the crowd, and a leader needs a successor. Their hub that invited the longest queue had gained only at p90, so here members say when their next texts are due, and newer ones hold back.

All figures are simulated on `sx1262` unless they name a modem. The channel is offered its load for 300 s, and each cell has the rate over all of that, and then over the last 200 s. Those with rounds are means of seeds 7001 to 7003.

| emergencies shown a second, if offered | 1 | 2 | 4 | 16 |
| --- | --- | --- | --- | --- |
| Before | 0.62, 0.41 | 0.18, 0.12 | 0.21, 0.29 | 0.65, 0.77 |
| Rounds | 1.08, 1.05 | 1.89, 2.01 | 2.52, 2.76 | 2.99, 3.17 |

At four a second, the last 200 s gave 2.7 on `ideal`, 2.1 on `meshcore`, 1.5 on `rnode` and 1.1 on `kiss`, where each had given 0.01 or less. With half of the gateways killed it was 2.9, and with 20% loss 2.0.

| city, as median and p99 | s |
| --- | --- |
| An early form, on one seed | 40, 122 |
| That without long turns | 81, 171 |
| That without the price for queues | 160, 197 |
| A later form, on two seeds | 39, 102 |
| That with one turn for each member in a round | 43, 114 |
| As chosen, on seeds 7001 to 7003 | 38, 102 |
| Long turns at any age, or only after 12 s | 38, 95, or 51, 118 |

The median urgent receipt there takes about 290 s, where it took over 500.

| radio texts: median, p99, and p99 of first texts, one run each | before | rounds |
| --- | --- | --- |
| `storm-third`, `grid` 501 | 831, 1,856, 928 | 765, 1,860, 918 |
| `storm-third`, `shore` 502 | 298, 1,555, 669 | 282, 1,322, 603 |
| `storm-long`, `shore` 502, stopped at 2,600 s | 531, over 2,450, 1,891 | 489, over 2,450, 1,600 |

Before first texts went first, the small coast's p99 was 1,381 s with drawn slots, 1,441 s with a plain ring, and 1,241 s with the oldest first. So the order gains, and the ring only makes it exact.
Lone texts then stopped waiting 200 s for company, as a request in a round spoils nothing. That took first texts there from 588 to 497 s, for 2% more air.

## What bounds it

- **The city misses its aim of 30 and 70 s.** About 670 emergencies for one town must cross that town's channel, by either trunk. Their frames take 161 s of it, and it is full from second 45 to 235, for a burst that ends at 150. Perfect order would give a p99 of about 70 s. Houses also wait for a round of about a minute on the way there.
- **At four a second the whole 300 s misses 2.7.** Data takes 209 s of them, at 0.27 s for each emergency. Requests, answers and slots take the rest, and are spread over more only as queues grow.
- **The grid has little to gain.** A busy channel there already carried texts for 79% of the time, and now does for 82%.

## What it costs

Emergencies' p99 over three maps and two runs of each was 3.16 s with and without an early form on `grid`, and 7.6 against 7.4 s on `shore`. On `rnode` it was 19 against 23 s. In `calls` it was 2.5 against 2.6 s. Texts take 3% more air.
In `pests` it was 8.1, 10.2 and 11.4 s, against 5.7, 6.1 and 11.5 s. [quicker-hop](quicker-hop.md) traces that. Channels with no hub are as they were, but for the price for queues and one or two bits in a frame.

## What failed, and wrong guesses

[experiments/rounds](../experiments/rounds) has the variants.

- **A ring should need no requests.** Without them the channel gave 1.5 in place of 2.5. One hidden member that has lost count spoils a long frame, and each loser tries again out of turn.
- **Slots for a second try** jammed as the old shared slots had, until they were allowed only after an exchange that worked.
- **Counting from whoever last asked.** Two hidden members each took itself for the last sender, and they collided in step for ever. Only what others can be known to have heard now moves a round on.
- **An RNode's lap is 15 s on the grid.** With the others' thresholds it found crowds in an ordinary storm, and its p90 went from 9 to 23 s.
- **Long turns for any crowd of urgent receipts.** A pest's flagged junk travels in that lane, and took real emergencies' p99 to 14 s.
- **Urgent receipts always in rounds** took their p99 on the grid from 27 to 37 s.

## A lone call behind long turns

In `a_caller_hears_within_a_minute_although_emergencies_leave_no_lull`, four of seven members have deep queues. A call waited for a lap of their long turns, 16 s, and its caller heard after 62 s.
An emergency that comes during a long turn now tries the open slot after it, which gave 1 s and 46 s. That applies only to rings of up to 16 slots, as on a large one many would collide there. It was not tried on those.
