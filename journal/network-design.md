# Designing a network from a list of sites

## The problem

A rural county of 48 sites and 24,230 residents, imported as one radio channel, had an emergency p99 of 2.9 hours. The planner's greedy additions didn't even connect it at a range of 6 km.
Our reference design, with 27 Wi-Fi links and 31 modems on seven channels, gave 4 to 6 s. That is about 40 changes, and the planner took a round of simulations for each.

All figures here are single runs of the simulator. The radio and the router changed from hour to hour, so figures compare only within a table.

## Construct, and then simulate a few

A simulation of that county takes 30 to 90 s, and the arithmetic below builds all of its designs in about a second. So the geometry and the demand build the designs, and the simulator only picks one.

Given the Wi-Fi links, the islands that they leave are joined by a tree of radio hops. In a tree the texts on each hop are known exactly. Each hop then joins a channel or opens one, whichever adds least
to the price plus the worth of the waits. A local search drops, straightens and restores links around that. Nobody can state the worth of a second, so we try 26 values, and get a ladder.

These are the lowest rungs of one ladder for the county, with the guess at the worst wait beside what the simulator found. Both are multiples of the test.

| links, modems | channels | guessed | simulated | emergency p99 | text median |
| --- | --- | --- | --- | --- | --- |
| 16, 36 | 3 | 5.4 | 4.0 | 19.9 s | 915 s |
| 24, 28 | 3 | 2.5 | 1.4 | 7.1 s | 774 s |
| 25, 27 | 3 | 2.3 | 1.3 | 6.4 s | 699 s |
| 25, 29 | 5 | 1.9 | 1.0 | 4.8 s | 339 s |
| 28, 25 | 4 | 1.6 | 0.9 | 4.5 s | 470 s |
| 24, 31 | 6 | 0.9 | 0.6 | 1.5 s | 350 s |

The guess has the order right and runs nearly twice too high. We left it uncalibrated, as the simulator decides and the radio keeps changing. At first we never simulated a rung guessed above 3. The sample county's
plan was then the lowest rung that had been tried, so nothing showed that it was the cheapest. Now the search goes on down until a rung fails.

## Prices decide the mix, and the defaults were chosen with this county in view

Nearly every site needs a link or a modem, so the two counts add up to about 55 whatever is done. Which it gets is a matter of price. These are the cheapest rungs guessed to be within the test.

| link, each km, modem | links, modems |
| --- | --- |
| 120, 15, 150 (our first guess) | 47, 3 |
| 120, 35, 200 (the default) | 27, 28 |
| 150, 40, 150 | 20, 36 |
| 300, 50, 150 | 11, 51 |

The first guess took a 10 km link for as cheap as two modems, though it needs masts and a clear line of sight. We then scanned 36 plausible sets of prices, and took one under which five rungs in a row
were within the reference's counts. So meeting those counts says that such a design is on the ladder. It is no evidence that the prices are right, and another county's mix may differ from what its own people would choose.
The search is also rough: a change of 10% in one price can move the mix by ten links.

## Where the search starts

| start | what happened |
| --- | --- |
| Wi-Fi wherever it could be (commit 2055e31's parent) | The first link to go costs two modems, so in a small European county none ever went. The ladder had one rung |
| That, and no Wi-Fi, and then each other's results | That county got 11 rungs, the lowest 28% cheaper. Chosen for up to 100 sites |
| The same for 743 sites | It had not ended after five minutes on a busy eight-core machine |
| The best of ten sets, by the residents beyond each link | 22 s on three threads for 743 sites. Chosen for over 100 |

## 250 kHz in Europe's 10% band

A channel of 250 kHz on 869.525 MHz covers 869.4 to 869.65 MHz to the hertz. We could open only the title pages of EN 300 220-2 and no text of 47 CFR 15.247. The sub-bands' edges, powers and duties agree with
a table in public driver code that quotes the standard, which leaves out 869.7 to 870 MHz. Whether a chirp that wide keeps its occupied bandwidth inside the edges is a matter for a test lab, so by default we keep a guard.

It costs little, which we had not expected. Range pays for speed at about the same rate either way: SF7 at 125 kHz gives 5.5 kbit/s for 2.5 dB, and SF8 at 250 kHz gives 6.3 kbit/s for 3 dB. An SX1262 goes down to SF5, so the
wide channel wins clearly only on hops of under 60% of the range. With the county on `eu868` and Wi-Fi of up to 10 km:

| | price | emergency p99 | text median | text p99 |
| --- | --- | --- | --- | --- |
| With the guard | 12,012 | 0.8 s | 5.8 min | 2 h |
| With `--fill-band` | 11,656 | 0.7 s | 7.2 min | over 4 h |

The difference is within the search's own roughness. Both are held by one modem's 10% duty on an 11 km hop.

## Figures that come true

The old page promised 16 s, and the next plan found 2.7 minutes. There were three causes. Districts were islands, so a new link changed who wrote to whom. Mail that a new link kept off the radio counted as waiting for no time, which
diluted the percentile. And the promise came from a shortened storm. Now towns follow from the places, percentiles are over the network's own radio mail, and the written network gets the whole storm.

## Gain, or gain for the price

Additions to a built network were first ranked by gain for the price. On a shore of 750 nodes, which gets three rounds, that bought three modems and took the text median from 14.6 to only 13.5 minutes, and the p99 from 110 to 69.
Ranking by gain had bought two Wi-Fi links and a trunk there, and halved the mean wait, though on an older router and storm. So price now counts only under a budget. We have not rerun the shore since.

## The first results

Each row is one run with seed 1 and the `sx1262` modem, at commits from da35ae1 to 6af50e2. No radio hardware was used. `experiments/planner/counties.py FOLDER` writes the invented counties, and
the rural one is a list of 48 real places with invented populations, which is not in this repository. The times are on eight cores of an AMD EPYC virtual machine that ran other work too.

    harbor region import SITES.csv draft.toml --band us915 --range-km 18
    harbor plan draft.toml --wifi-km 26 --write planned.toml
    harbor plan planned.toml --drill drill
    harbor sim drill --out drill-out

| county | residents | `--band`, `--range-km`, `--wifi-km` | cut off in the draft | and in the plan | Wi-Fi links, modems | emergency p99 | text median | time to plan |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Rural | 24,230 | `us915`, 18, 26 | 0 | 0 | 27, 28 | 1.4 s | 5 min | 76 s |
| Rural | 24,230 | `eu868`, 18, 26 | 0 | 0 | 43, 9 | 0.4 s | 1.8 min | 123 s |
| [The sample](../docs/examples/county.csv) | 7,340 | `eu868`, 6, 15 | 0 | 0 | 24, 15 | 1.6 s | 3 min | 96 s |
| `european` | 21,949 | `eu868`, 6, 15 | 12,976 | 0 | 41, 8 | 1.5 s | 3.5 min | 35 s |
| `european` | 21,949 | `eu868`, 6, 5 | 12,976 | 0 | 37, 22 | 60 min | Over 4 h | 110 s |
| `sparse` | 4,976 | `us915`, 18, 15 | 2,530 | 0 | 21, 32 | 4.4 s | 3.1 min | 38 s |
| `split` | 8,745 | `us915`, 12, 15 | 2,344 | 1,824 | 5, 17 | 2.1 s | 6.8 min | 67 s |
| `large`, of 274 sites | 99,772 | `us915`, 12, 15 | 0 | 0 | 202, 119 | 4.6 s | 5.4 min | 15 min |

The first row's drill gave an emergency p99 of 0.7 to 0.9 s on seeds 1 to 3. With Wi-Fi of only 5 km, a town of `european` is left behind one modem at 1% duty, and the page says so. In `split` it names the two gaps that need new sites.

A region of 750 nodes takes far longer, as it needs two whole storms that each keep one core busy for several minutes. `harbor scenario storm-long shore --map shore --seed 1` and
`harbor plan shore/region.toml` took 43 minutes of CPU time. That has not been timed on eight free cores.

On a later build the rural county on `us915` again got 27 links and 28 modems, with an emergency p99 of 1.3 s and a text median of 4.4 minutes.

## A valley and islands

As the default prices were chosen on one county, we tried them on two more shapes, `valley` (95 km by 4) and `islands` (seven, 15 to 20 km apart). Both pass with Wi-Fi of 15 km, and we left the prices alone.
With Wi-Fi of 2 km in the valley, or 5 km between European islands, no design passes, as whole towns are behind hops of 13 to 15 km at 1% duty. The page says so, and names the reach that would do.

The fault was elsewhere: the valley's design is one chain, in which a farm of 11 people carries 2,475 others. Who is cut off follows from the map, so spare links can be ranked with no simulation, by the residents protected for the price.

| county | the plan's price | the worst loss of one site cuts off | and with five spare links | their price |
| --- | --- | --- | --- | --- |
| `valley` | 6,099 | 10,157 | 1,681 | 1,953 |
| `islands` | 5,204 | 6,803 | 1,450 | 1,847 |
| The sample | 7,979 | 5,040 | 15 | 1,538 |
| Rural | 9,298 | 17,100 | 1,100 | 1,312 |

They are offered and not included, as no number of them is right for every county. Only Wi-Fi is offered, though between islands a spare radio hop might be the only way.

## Left undone

The tree ignores load, so it may send a town through a hop that a longer way would spare. In one European county that failed, hops at the limit of range
had taken the one 10% frequency at the slowest tuning, which left a town on 1%.

## Six invented counties

Each row is one simulated run with seed 1 and the `sx1262` modem, on invented counties that `experiments/planner/counties.py FOLDER` writes. The CPU times are from a busy 32-core AMD EPYC
virtual machine, so they are noisy. The other figures don't depend on the machine. The sample's waits are from a build on the way to 0.6.0, and the rest of this section is from 0.5.0.

    harbor region import SITES.csv draft.toml --band BAND --range-km KM
    harbor design draft.toml --jobs 3 --write region.toml

| county | residents | `--band`, `--range-km` | cut off in the draft | and in the design | Wi-Fi links, modems | emergency p99 | text median | CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [The sample](../docs/examples/county.csv) | 7,340 | `eu868`, 6 | 0 | 0 | 24, 15 | 1.9 s | 3.4 min | 106 s |
| `european` | 21,949 | `eu868`, 6 | 12,976 | 0 | 41, 8 | 2.4 s | 3.5 min | 238 s |
| `valley` | 13,952 | `eu868`, 6 | 3,964 | 0 | 47, 3 | 2.6 s | 4.4 min | 126 s |
| `islands` | 10,998 | `us915`, 12 | 6,803 | 0 | 33, 9 | 4.4 s | 8.3 min | 186 s |
| `sparse` | 4,976 | `us915`, 18 | 2,530 | 0 | 12, 40 | 5.8 s | 4 min | 124 s |
| `split` | 8,745 | `us915`, 12 | 2,344 | 1,824 | 5, 17 | 1.8 s | 7.4 min | 83 s |

The last two designs fail the test, and say so. In `sparse` one frame takes 1.6 s on the slowest channel, and `split` needs new sites. For all but the sample, the page says that chance could still turn the verdict.
In Europe, towns that Wi-Fi can't reach may be left behind modems at 1% duty, and the page then says how long the links must be.
