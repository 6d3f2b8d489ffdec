# Retuning a built network, and the planner's own speed

All times here are single runs on a 32-core machine whose load was between 20 and 200, so they are rough. Simulated waits don't depend on that.

## More from the same modems

The planner could only add equipment to a built network. An earlier trial that dealt each district's modems over four frequencies took the grid's p99 from 2,074 to 623 s. It had unlimited frequencies, and left each house one gateway.

Frequencies are the limit. The grid's channels state no range, and their members are up to about 20 km apart, so each is in earshot of many others. The planner now also uses the half MHz in `us915`, which makes 50 frequencies.
A faster spreading factor shortens the range, so it frees frequencies as well as time. A *recipe* is so many factors and so many parts, and each busy channel follows it as far as leaves each member two ways out. On the grid a house's second way is a bridge.

The flow model's mean wait in seconds, with the number of channels, on `storm-long`, `grid`, seed 501, from 30 channels at SF10:

| | no split | in 2 | in 3 |
| --- | --- | --- | --- |
| SF10 | 1,138 (30) | 570 (60) | |
| SF9 | 507 (30) | 256 (60) | |
| SF8 | 248 (30) | 128 (60) | **88 (90)** |
| SF7 | 104 (30) | 58 (60) | 43 (88) |
| SF5 | 26 (30) | 16 (60) | |

Splitting alone got no lower than 424 s, with 84 channels. The first rule simulated the model's best recipes, which were all SF5. That gives up over half of the range for seconds that nobody would notice, so the planner now takes the fewest factors that bring the model's mean within the burst's two minutes.

The simulator, on the story's first 700 s, in seconds:

| SF8, on | seed | texts' p50 | their p99 | first texts' p99 | emergencies' p99 |
| --- | --- | --- | --- | --- | --- |
| **90 channels** | 501 | 198 | **491** | 474 | 0.7 |
| 103 channels | 501 | 182 | Not by the end | 562 | 0.8 |
| 103 channels | 7001 | 186 | Not by the end | Not by the end | 0.8 |

Ranking by the mean was a wrong guess: it chose the 103, where the frequencies run out before every channel is split. The rank now adds the slowest channel's time, and puts the 90 forward.
No whole `harbor plan` of the grid was run to its end, and the 90 were played on that one seed. [A later run](checks/planner.md#the-grid), on a fresh seed and with the newer protocol, gave a p99 of 395 s. The simulator has no interference between channels, and nobody has measured two channels that are half a MHz apart.

## The floor

A linear program gives the floor exactly, but would need a solver in the product. Its dual needs only shortest paths, and any prices give a true bound, so the planner improves prices for 120 rounds.
On `shore` 503 it gives 7,280 s, where the linear program, with slightly different bytes and duty, gave 7,328. It warns of neither 501 nor 502, for which that gave 3,593 and 1,011 s.

## Europe's four channels

They need a power that adapts, which no driver here has. So they are a band of their own, which only the operator's declaration opens. Widening `eu868` was ruled out, as every check of that band would then have passed them unasked. Their gain was not measured again.

## The planner's time

The sample county, in three runs that were started together:

| | CPU, s | wall, s |
| --- | --- | --- |
| 0.4.0 | 49 | 94 |
| With further storms for every design | 271 | 594 |
| Now | 170 | 268 |

**That does not win it all back.** Further storms now go only to a network that may be chosen, run side by side, and end with the burst's texts, which cut each to about a third. Losses are played without photos, an overloaded draft in a shortened storm, and hopeless designs not at all.
Those were not measured apart. The shortened draft's text median reads 47 minutes, where the whole storm gives 33, and the page calls it rough.
What is left is four further storms, four losses where 0.4.0's design had one, and a simulator that does more for each message. Its profile is flat.

## The paths that nobody had tuned

With 5,000 nodes:

| | before | now |
| --- | --- | --- |
| `region import`, `validate`, `export` | 0.5, 0.3 and 0.3 s | |
| `region keys` | 50 s | 3.3 s |
| `region sign` | Stopped after 60 s and 1.2 GB | 5.4 s, and 87 MB |
| `watch --once`, with one node running | 0.2 s | |

`keys` and `sign` waited for one sync after another, so 64 threads now write. Hard links are only for large regions, as a plan that is copied over one link changes them all.
`report` took 4.6 s of CPU for 750 nodes and 254,000 messages. Neither it nor `plan` was timed at 5,000 nodes, as no simulation of that size ended in time.

[experiments/paths/app.py](../experiments/paths/app.py) times the app through its commands and the page's interface, with no browser:

| | 100 texts, 10 contacts, 8 MB | 20,000 texts, 1,000 contacts, 80 MB |
| --- | --- | --- |
| Adding a contact | 2 ms | 27 to 36 ms, and now 13 |
| Sending a text | 3 ms | 5 ms |
| A file of 8 MB, until it is delivered | 0.6 s | 1.2 s |
| A page of conversations or messages, or a search | 5 to 10 ms | 26 to 104 ms |
| `list` of the long conversation | 17 ms | 2 to 3 s |
| `backup`; `restore` | 0.4 to 0.6 s; 0.4 s | 3 to 6 s; 2.5 s |

Looking up a name normalised it again for each contact, and searched a table for each letter. The others were left as they are. A desk with many calls was not timed again.
