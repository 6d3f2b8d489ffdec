# Figures of 0.4.0 to 0.6.0

This is the manual's page of figures as it stood before 0.7.0, with each target and each miss. It is kept for comparison. [docs/performance.md](../docs/performance.md) has today's.

Figures are from release builds on AMD EPYC virtual machines. Those that name 0.6.0 are of this release. Those of calls, [first texts](#first-texts), [check-ins](#check-ins), [a real storm](#a-real-storm) and [a hurricane](#a-hurricane), and those that name the mirror, are from builds on the way to 0.5.0. The rest are from a build [a few fixes short of 0.4.0](cost-of-fixes.md#the-manuals-figures). Neither of those two groups has been measured again.
They are on `--modem sx1262` in the simulator, unless they say otherwise. No radio hardware was used.
Where there are several seeds, they are from 201 up, and nothing was tuned on them.

    harbor scenario NAME DIR --seed N --map MAP
    harbor run DIR --out OUT --modem sx1262       # or: harbor sim
    harbor check DIR OUT

We measured on reference scenarios that were written apart from the product, and judged them with a second checker. Their texts are
real SMS messages, which the text model never saw. `harbor scenario` writes scenarios of the same names and shape, with the
project's own texts, so expect figures that are near these and not equal. Long stories were stopped once the figure was settled.

`storm` has 750 nodes in 30 districts and 40,000 residents. The fiber is cut at 30 s, 2,000 messages a second follow for two minutes,
the fiber returns at 330 s, and the run ends at 900 s. In `storm-long` it stays cut for 12 hours, one resident abuses the emergency flag, and a second wave
of emergencies comes at 40 minutes. `storm-third` is that with 250 nodes. Radios carry 3 kbit/s in frames of 200 B, with 5% loss and 10% duty.
`grid` has a channel for each district, `shore` is a random coast, and `mesh` has one frequency for all. [scenarios.md](../docs/reference/scenarios.md) has the other stories.

## Emergencies across the radios

The p99 wait in seconds from the send, of the burst's emergencies that need a radio. There are about 730 in `storm`.

| story and map | seeds | mean | worst | target |
| --- | --- | --- | --- | --- |
| `storm`, `grid` | 3 | 3.3 | 3.5 | 3.5, and 5 at worst |
| The same on 750 real processes with 0.6.0, and no real-time priority | Three runs of seed 1, to second 160. The worst was on a host that others were using | 5.4, and 3.9 at the median | 9.1 | The same |
| The same on `meshcore` | 3 | 4.5 | 4.8 | 8 |
| The same on `rnode` | 3 | 20 | 24 | 30 |
| The same on `ideal` | 3 | 4.0 | 4.4 | |
| `storm-long`, `shore` | 6 | 4.8 | 5.9 | 5, and 12 at worst |
| `storm-third`, `mesh` | 6 | 6.6 | 7.3 | 15, and 30 at worst |
| `storm`, `mesh` | 6 | 13.8 | 15.7 | 25, and 40 at worst |
| `storm-crashes`, `grid` | 3 | 16.3 | 17.1 | 15 |
| `thousand`: 100,000 residents, 5,000 messages a second | 1 | 4.9 | | |

In `storm-crashes` the tail is homes that stay down for up to 20 s. A coast whose trunks are too narrow for its emergencies does far worse: `shore` seed 81 took 53 s with 0.3.0.
Where two gateways can't hear each other, an emergency may wait for one or two of the other's turns, which take 7 s each.

An emergency is up to 3 bytes longer than in 0.4.0. With apps that have been restarted, its mean wait in `storm`, `pests` and `hotline` is about the same. Its p99 is 3 to 6% longer on [one set of seeds](quicker-hop.md#like-for-like), and 13 to 14% longer in `pests` and `hotline` on [six others](slowest-emergencies.md).

| later emergencies | figure | measured | target |
| --- | --- | --- | --- |
| `storm-long`, `shore` | The slowest in six seeds | 12 s | 60 s |
| `hotline`, `grid` | The slowest in three | 12 s | 60 s |
| `storm-third`, `mesh` | The slowest in six | 41 s | 120 s |
| `evacuation`, `shore` seed 1 | p99, which is the recipient's absence | 1,003 s | 1,100 s |
| `pests`, `siege` and `mute-gateways`, seed 1 | p99 | 4.3, 2.8 and 2.1 s | 15 s |

An emergency's sender sees "delivered" after 21 to 27 s at p99 on `grid`, 21 to 112 s on `shore`, and 63 to 200 s in `storm-third` on `mesh`. The target is 30 s for the first two.
If a resident whom the plan doesn't list as a dispatcher gets two emergencies a second by radio, that wait grows to as much as two hours, though each is shown within seconds. [The journal](calls-at-gateways.md#a-hotline-that-the-plan-doesnt-list) has the runs.

## Calls

`calls` on `grid`, six seeds. One desk goes dark after the burst, and another's gateway dies. [alerts.md](spreading.md) has the figures for alerts.

| | mean | worst | mean if no call is taken | worst | target for the mean |
| --- | --- | --- | --- | --- | --- |
| Until a desk shows a call of the burst, p99 | 3.1 s | 4.0 s | 2.6 s | 3.2 s | 3 s |
| The same for later calls | 18 s | 40 s | 11 s | 26 s | 30 s |
| Until the caller knows, p99 | 36 s | 43 s | 33 s | 42 s | 45 s |
| Desks that show each call | 1.12 | 1.15 | 1.15 | 1.18 | 1.25 |

Each take is told to its caller as an emergency. That delays the receipts of emergency texts.
With 0.3.0, which left such calls with nobody, a caller on `mesh` knew after about 50 s, and on a coast whose trunk the calls fill, after minutes. [The journal](calls.md) has those runs.

With 1,000 nodes and satellites, the busiest desks' channels are full. The slowest calls take 5 to 8 s, and their callers wait up to a minute to hear that a desk has them.
In [shortened storms](calls-at-gateways.md) on `shore` and `mesh`, the calls' p99 is 43 to 54 s. The cause is not known.

## Ordinary texts

The p99 wait in seconds of the burst's 112,000 texts that need a radio, while the fiber stays cut.

| `storm-long`, `shore` | seed 201 | 202 | 203 | 204 | 205 | 206 |
| --- | --- | --- | --- | --- | --- | --- |
| Measured | 4,971 | 5,287 | 7,800 | 8,239 | 8,524 | 3,989 |
| What a flow solution says that a good protocol could give, with a tag on every text | 7,101 | 5,260 | 3,574 | 3,604 | 4,230 | 3,514 |

The target is 1.2 times the second row. A coast that overflows a trunk's duty waits for the next hour's, so these figures move in steps. [The journal](texts-in-a-storm.md) tells what bounds them.

| | figure | measured | target |
| --- | --- | --- | --- |
| `storm-long`, `grid`, on `rnode`, one seed | p99 | 3,403 s | 4,000 s |
| `storm`, `grid`, six seeds | Not yet shown at its end, and not yet confirmed | 0 to 3, and 0 to 125 | 0 |
| `storm-crashes`, `grid`, three seeds | Not yet shown at its end | 192 to 341 | |
| `ferry` | p99 | 2,151 s | |
| `pests` | p99, against `storm-third` | 1,932 s against 1,727 s | 1.25 times |
| `siege` | Later p99 | 252 s | 900 s |
| `quiet` | Airtime of the whole region in an hour, health included | 816 s | 2,160 s |
| `one-hop-texts` | Airtime for 301 texts of 60 B and their receipts | 53 s | 65 s |
| `one-hop-bulk` | Airtime for ten messages of 4 KB | 139 s | 140 s |

At the end of `storm` a district's last radio hop may still have a backlog. In `storm-crashes` the late texts are mostly from radio nodes that came back with an old or empty disk, and may
[send little for an hour](../docs/reference/modems.md#duty). Others measured LXMF at about 357 s on `one-hop-texts`.

## The sample county

[The sample](../docs/examples/county.csv) has 38 sites. It was designed for each band with `--range-km 6`, and then judged again by `harbor design --steps 0` with `side_turns = true`, on an early build of side turns. Each band's own power and duty hold. Only the rows with side turns have [usual paths](../docs/internals/lab.md#paths-and-side-frequencies), whose fades and masts slow emergencies by themselves.

| band | modems, channels | side turns | storms | emergencies' p99 | texts' median | texts' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `eu868` | 15, 1 | No | 5 | 1.1 s | 3.7 min | 8.8 min |
| | | Yes | 5 | 1.2 s | 2.8 min | 6.2 min |
| `us915` | 30, 3 | No | 2 | 2.8 s | 4.1 min | 11.9 min |
| | | Yes | 2 | 8.3 s | 2.1 min | 14 min |

The last row fails the design's test of 5 s for emergencies.

## First texts

Each sender's first text goes before anyone's later ones. These are means in seconds, on fresh seeds, without the messages that need no radio. [The journal](air-of-a-storm.md) has each run, and what bounds it.

| | seeds | texts' p50 | their p99 | first texts' p99 | targets |
| --- | --- | --- | --- | --- | --- |
| `storm-long`, `grid` | 2 | 1,015 | Over 2,750 | 1,159 | 750, 1,600 and 750 |
| `storm-third`, `mesh` | 2 | 1,362 | 4,392 | 1,889 | 800, 1,800 and 800 |
| `storm-long`, an easier `shore` | 1 | 511 | 4,511 | 1,294 | 650, 2,000 and 900 |
| `storm-long`, a harder `shore` | 1 | 766 | 6,113 | 4,063 | 650, 4,533 and 982 |

## Check-ins

In `check-ins`, 30,000 residents tell four relatives each that they are safe or need supplies, in place of the burst's texts. On `grid`, those that need the radios arrive in 536 s at the median and 991 s at p99. The target for the p99 is 1,200 s, and its floor is about 560 s.
Receipts yield to them, so over half were not yet marked "Delivered" at second 1,600.
That is one simulated run, on the project's own story:

    harbor scenario check-ins story --seed 7401
    harbor sim story --out out --modem sx1262 --until-s 1600
    harbor check story out    # see radio_normal

## A real storm

Here nodes die, people move and phones are off. Each figure is one fresh seed's, on `grid` unless it says otherwise. *Reach* leaves out the time for which apps were closed.

| story | figure | measured | target |
| --- | --- | --- | --- |
| `lost-gateways`, and `lost-gateways-later` | Saved and never shown, three seeds each | 0 | 0 |
| `shelter` | Emergencies' reach, p99 and slowest | 3.0 and 4.5 s | 10 and 60 s |
| The same on `shore` | The same, the worse of two seeds | 6.8 and 21 s | The same |
| `shelter` | Later texts, p99 | 5,558 s | 4,500 s |
| `wiped-homes` | The slowest emergency | 1.6, 1.7, 1.8 s | 10 s |
| `busy-gateway` | Texts' p99, against its control's | 1.05, 1.03, 1.06 | 1.2 |
| `nights` | The same | 5.0 | 2 |
| `real-storm` | Emergencies' reach, p99 | 2.2, 2.2, 2.7 s | 20 s |
| `real-storm` | Texts' reach, p99 | 3,931, 3,548, 3,446 s | 3,300 s |
| `lost-homes` | Repair's share of the air | 0.07, 0.09, 0.09 | 0.10 |
| A town with 189 modems on one channel | Emergencies' p50 and p99, means of three | 44 and 102 s | 30 and 70 s |

Where all gateways of a district are dark at once, its mail waits for hours, emergencies too: on such a seed, `real-storm`'s two figures are 10,121 and 14,378 s. Texts also wait for hours on a gateway that goes dark together with its mirror. [The journal](storm-bounds.md) has what bounds each miss.

Where relays lose their disks in a region with over 32 fiber links, the slowest mail for [a valley that only fiber reaches](large-routes.md#valleys-that-only-fiber-reaches) takes one to three hours, against an hour and a half in 0.4.0.

## A hurricane

`harbor scenario storm --nodes 5000` has 500,000 residents and 3 million messages. These are one seed's waits in the simulator. The story with satellites in one region was played to its end and kept every promise, and the others were stopped early. [The journal](hurricane.md) has the runs.

| emergencies across the radios | p99 | target |
| --- | --- | --- |
| In one region | 18 s | 9 s |
| With `--satellites 0.1` | 5.1 s | 4 s |
| With those, in 12 counties, and only 1% of the texts (two seeds) | 6.7 and 6.4 s, where one region takes 5.35 and 7.1 | 1.25 times that of one region |

| what `storm` costs in the simulator | seconds of CPU | memory |
| --- | --- | --- |
| 1,000 nodes | 1,100 | 3.2 GiB |
| 2,500 nodes, with satellites, to its end | 4,550 | 8.8 GiB |
| 5,000 nodes, likewise, in 38 minutes on 16 threads of a busy machine | 12,100 | 20.5 GiB |

The story with satellites was also played to its end on 5,001 real processes, on eleven virtual machines of 8 cores, two of which lost power in the burst. Every promise held, and 0.5% of the saved messages still waited for a radio node's channel at second 900. Those machines were too small for the burst, so [its waits](slow-machines.md#the-third-run) are long. "Saved" took 55 s at p99.

`harbor design` has not been run to its end for 5,000 nodes. The longest try at that size was stopped after 50 minutes, with 17 GiB of memory. In a small county it can take three times as long as in 0.4.0.

## What the gains cost

| gain | cost |
| --- | --- |
| Emergencies have the air to themselves in a wave | Texts hardly move during the burst |
| First texts go first | The slowest texts of a burst take longer: 6% on `mesh`, and over 13% on `grid` |
| Texts go before photos | Photos that need the radio are refused in a storm |
| Texts to one person [share a tag](../docs/internals/client.md#trains) | Behind a backlog, a text first waits at its node for up to 150 s |
| Receipts yield to texts | In a long storm, an ordinary text can take hours to show "delivered" |
| Texts pack to 0.28 of their size ([text.md](../docs/internals/text.md)) | 5.9 MB in the program, and about 0.1 ms for each text |
| An emergency to a stranger is [small, and hides its sender](../docs/internals/client.md) | Its reader learns who wrote it only when ordinary mail follows |
| A modem [keeps to its duty](../docs/reference/modems.md#duty) through any crashes, and through two wiped disks in a window | A tenth of the allowance is never spent |

## One node

`harbor bench` ([bench.md](../docs/reference/bench.md)), three runs on an idle machine of 32 cores.

| | measured | target |
| --- | --- | --- |
| `relay`: thousands of 100 B bundles a second, synced before each acknowledgement | 229, 225, 224 | 100 |
| `hold`: MiB of memory with a million bundles | 63.8, 63.6, 63.7 | 64 |
| `hold`: the same while handing them all over, which takes 5 s | 74.9, 75.0, 74.6 | 64 |
| `hold`: disk, against the payloads | 1.43 | 2 |
| `hold`: seconds to serve again after SIGKILL | 0.76, 0.73, 0.59 | 2 |

The relay figure is with 8,192 bundles in flight. Others measured Hardy at about 800 a second synced, and HDTN at about 100,000 in memory, both with 50 in flight.

In the burst of `storm` on real processes, the largest node takes 28 to 29 MB with the mirror, and 31 MB with 0.6.0. The targets are 64 MiB for a gateway, and 16 for a radio node, which misses it. Most of that is pages of the program's file. With the mirror, "saved" takes 15 ms at p50 and 39 to 43 ms at p99 in that burst, in [three runs](releases.md#storm-on-750-real-processes) on an idle machine. The target is 50 ms. Of about 242,000 messages, 850 to 895 are refused for overload, none of them an emergency.
That is about four times as many as in 0.4.0, and nodes take 28% more CPU time. In `lost-gateways` about 210 are refused, against 30. Each sender is told, and the cause is not known.

[journal/store.md](store.md) has the store's own speed and flash wear, and [journal/scale.md](scale.md) what breaks first at 5,000 nodes.
[journal/releases.md](releases.md) compares each release with the one before.
