# Playing and designing 5,000 nodes

## The problem

`front` on `shore` with 5,000 nodes should play its first hour in half an hour, `storm` should take 4,000 s of processor time, and `harbor design` should finish 5,000 sites in 15 minutes. None had been played. **The design now does, and the front and the storm still miss.** On real processes, 5,000 nodes keep every promise, and "Saved" misses widely.

Unless a figure says otherwise, it is one run of a development build on 32 cores with a load of 60 to 150.

## The front

These are release builds, timed in turn on an idle AMD EPYC of 32 cores, three times each. The story has seed 8301 and all its 500,000 residents, and each run was stopped after 168 s.

| | 51267990 | e3c1c034 |
| --- | --- | --- |
| The story's second that was reached | 24, 41, 45 | 130, 142, 144 |
| Until time zero, s | About 125 | About 65 |
| Seconds played in each second after that | 0.6 to 0.75 | 1.1 to 1.5 |
| Cores that were busy then | 5.3 | 8.5 to 12 |
| Processor time for each second played, s | 7 to 9 | 8 to 9 |

At that rate the hour takes about 50 minutes. That is a guess from its first 4%, as backlogs grow later and the fiber's short delays end.

**The gain is all from sharing the work.** Half an hour needs 17 busy cores, or half the processor time. The largest town has 8% of the residents, so while it was one shard it allowed 12. Its channel with hidden members still can't be cut. We did not measure which shard the others await now.

In the old build's profile of seconds 37 to 44, route search had about 35%, the links' sessions 17% and the apps 6%. Booting took as much as 100 s of the story. About half of that went to telling each home's 15 heirs of all its residents.

### Shards that wait only for their neighbours

All shards used to meet every 2 ms while any fiber was up, so one route search of a few milliseconds idled all other threads. Now a shard plays until the first moment at which anything that another has yet to do could reach it. The distances come from the links' delays and the channels' sensing times.
A crossing takes effect when it is felt, in an order that no thread decides, so a seed still gives one history. Islands of Wi-Fi with over 48 nodes are now cut too.

On 400 nodes, the first minutes of five stories gave the same bytes on one thread and on three. They had crashes, a ferry, counties, evacuees, and 120 brief or one-way cuts.

By itself, on 12 s of a front of 2,000 nodes with six threads, that took the wall time from 87 to 43 s, and the processor time from 82 to 85 s.

We ruled out telling only neighbours how far a shard has come, by reasoning: idle shards would creep on in steps of 2 ms. A map with paths is still one shard, as any frame is felt at once on every channel.

### The search

We counted the search's steps over 40 s from the middle of a front of 2,000 nodes, by what ended each tree.

| what ended it | share of the steps |
| --- | --- |
| Distant news, after which it was mended | 47% |
| Near news, or a neighbour's word of its fiber | 35% |
| New prices | 18% |

We had expected prices to be the largest. They were about half only once all fiber was gone. A third of all steps were for the shortest ways, which are also asked just to learn whether a node has any route.

Four changes followed. That question now uses the tree that the mail needs anyway. The hottest tables are arrays, a link that comes up no longer drops all ways of letters, and a channel's next news is found without a walk over every fault.
Together they took 60 s of that front from 154 to 141 s of processor time. They were not measured apart, the second build had other commits too, and the table above shows no such gain at 5,000 nodes.

Not built: keeping an old priced tree for distant targets, which could save at most that 18%, and telling the sweep which targets an epoch concerns. The sweep had 3% of the front, but 29% at a gateway with 25,000 texts waiting.

## The storm

With all its emergencies, a hundredth of its texts and seed 8101, `storm` was played to second 200 on `sx1262`. Thinning flattered it by up to a quarter before. The time of a hop still [bounds both misses](hurricane.md#what-bounds-the-waits).

| | emergencies' p50, p99 and slowest, s | target for the p99 | processor time, s |
| --- | --- | --- | --- |
| With `--satellites 0.1` | 1.1, 5.6, 15.5 | 4 | 470 |
| Without | 1.4, 15.1, 36.7 | 10 | 685 |

To take 4,000 s, a message may cost about 1 ms, as making the apps and booting take about a quarter of that. So the target turns on the cost of [a node's turn](turns.md) and of the apps, and little on routing.
Each node also compresses the whole plan as it starts, which is 75 s in all, and about a sixth of a real node's start. That was left, since putting it off would delay the first alert.

**The release misses that by over 2.5 times.** We played the story with satellites, all its 3.06 million messages and seed 12107, once, on 24 threads of an AMD EPYC of 32 cores. A run of 750 processes shared the machine for the first five minutes. It was stopped after 819 s, at second 763 of 900, and had taken 10,004 s of processor time, which is 3.3 ms a message. The earlier 12,066 s were for the whole story, so this shows little gain.
No promise was broken by then, nothing had stalled, and 3,491 messages were unshown. Emergencies by radio took 1.3, 6.8 and 17.4 s at p50, p99 and worst. That misses the 4 s, and is worse than [the 5.1 s of an earlier build and seed](hurricane.md#what-bounds-the-waits). We did not profile the run, or play the seed twice.

## The design

The county is `n5000` of experiments/planner/counties.py, in `us915` with a range of 12 km. It has 5,023 sites and 500,000 residents. These runs had three or four threads.

| options | the design | wall time, s | processor time, s |
| --- | --- | --- | --- |
| None | 3,998 new Wi-Fi links and no modem | 172 | 404 |
| `--wifi-km 5` | 3,992 links and 8 modems | 893 | 1,076 |

Each cause hid the next, so they were not timed apart.

1. **The draft was played,** with 2,500 modems on a channel and so on one thread. With over 1,000 it is now called "Not simulated", and keeps its count of who is cut off and any floor.
2. **All mail counted as slow.** A link was too slow if all the texts of its island would fill it, so a network that was all Wi-Fi had 3 million texts played. We had blamed the many small channels, and there were none. Each link now counts what would cross it on one tree of the quickest links.
3. **Every gateway hears of every link.** Over 1,000 gateways with no modem are now played as about 250, whose links have the delays of the ways that they replace. The verdict says so. We did not compare that with a whole simulation, and it leaves out the losses of the links within a group.
4. **Every resident's app was made.** Only those who write or read mail by radio, or must flee, now are.
5. **Each site's loss took a search of the map,** about a thousand times over for the spare links. One search in depth now finds them all.

A county that needs thousands of modems was not tried. Its whole storm would cost about what the front does.

**Asking whether that verdict was true found a stall.** The design is a long tree of Wi-Fi, and a budget counts only 255 links. On a chain of 300, a text took 80 s, against 1.3 s for 250. It now takes 1.5 s, as such a way is paid for only from where its links can be counted. So nodes that all think it that long have no budget to stop a loop.

## Real processes

"Saved" took 55 s on 88 cores because the burst needed more than those. Its 25,000 messages a second, at the 3.4 ms of 0.6.0, are 85 cores before the emulator and the searches. At 08cc1bb2, on 76 processes, gateways took 3.0 ms for a message, and each radio node 1.8 ms a second.
With the plan of 5,000, a radio node has 7.6 MB of its own and starts in about 0.14 s, so neither is the limit.

The lab's apps stay at a gateway that has lost power. So two machines of eleven that are down for 10 s hold up 1.5% of the burst, and the p99 of all messages can't be under that. On those 76 processes, with a third of them down for 10 s, it was 5.2 s for all and 0.04 s where the home kept its power.

### 750 and 2,000 nodes on one machine

These are single runs of release builds, with `sx1262`, on an AMD EPYC of 32 cores that had no other work. The new build is from before the last day's fixes. Both the reference judge and `harbor check` read each history. [experiments/large-runs](../experiments/large-runs/README.md) has the commands.
The three stories of 750 nodes shared the machine, with their bursts one after the other.

| story, and seed | promises | left at the end | emergencies by radio: p50, p99 and slowest, s | stalls |
| --- | --- | --- | --- | --- |
| `storm`, 12101, until all had settled at second 822 | Held | Nothing | 0.9, 4.0, 6.8 | 0 |
| `storm-crashes`, 12102, with `--paths usual --side 16` and 640 more kills, to second 680 | Held | 5 unshown, 73 unsettled | 0.6, 11.9, 238 | **1** |
| `calls`, 12103, with two districts dead from second 90 to 170, to second 280 | Held | The fiber was still cut | 0.8, and over 1% unshown | **42**, and 24 with 0.6.0 |

- **In `storm`,** the slowest message that needs no radio took 12.4 s, and "Saved" 0.8 s at p99. The host kept that machine's processors waiting for 373 s in all, and we did not trace either figure.
- **With side turns,** no modem passed its duty. That shows little, as the busiest sent for 48 s of its 360. The kills fell at fixed times and were not aimed at turns, but a fifth of the airtime was not at home. The stalled emergency had to cross the whole map. Its record was not kept, and the simulator had no stall with that story's emergencies alone, so it is not traced.
- **The dead districts fail the stall check.** [stalls.md](stalls.md#a-crowd-that-moves-within-a-minute) has the cause.

For 2,000 nodes, seven `harbor run`s shared the machine as several machines would. The story is `storm` with satellites, 200,000 residents and seed 12104, cut to its first minute of burst. One part with 400 nodes was killed at second 60, and started again at 70. Every promise held up to the end at second 120.

| | 0.6.0 | new |
| --- | --- | --- |
| Nodes' and apps' time for a message, with their start, ms | 3.3 | 3.4 |
| Flash for a message, KB | 8.3 | 7.2 |
| "Saved", median and p99, s | 2.9, 32 | 1.6, 31 |
| Its p99 in each district that stayed up, s | 13 to 15 | 6 to 11 |

**On a full machine the new build is no cheaper.** We infer that a starved node of 0.6.0 already gathers its inputs and syncs, which is most of what the new one saves. Its 10,000 messages a second need about 34 cores at that cost, before the emulator.

### The question for several machines

On one machine of 32 cores, 2,000 nodes keep every promise with a fifth of them killed at the peak. But a kill keeps unsynced writes, and this release spaces its syncs and lets some writes wait for another's. That machine also has neither the cores nor the open files for 5,000.
So do 5,000 nodes keep every promise when two machines really lose power at the peak, does the region drain, and how long does "Saved" take on 88 cores? The target names those cores, and the earlier runs had eleven machines of 8, with five of 4 for the apps. We keep that layout, so that the figures can be compared. From the 2,000 we expect "Saved" to miss by seconds.

### The run

It was `storm --nodes 5000 --satellites 0.1` with seed 12105, on 5,001 processes of the same build, played once to its end at second 900. The machines were virtual AMD EPYCs, whose speeds differ and whose traffic is tunnelled on their own cores. Each machine with nodes also emulated their links and channels.
Two of them, with 910 nodes, lost power at seconds 93 and 95, and were given their command again 10 s later.

| | this run | [the last one](slow-machines.md#the-third-run), with another seed and later power losses |
| --- | --- | --- |
| Promises | **All held,** by both judges | All held |
| Sent, and refused | 3,059,901 and 12,624 | |
| Saved and unshown at second 900 | 57,325, and no emergency among them | 14,906 |
| "Saved": median and p99, s | 1.4 and **87**, against a target of 0.25 | 55 at p99 |
| The burst's emergencies by radio: p50 and p99, s | 39 and 193 | 6.5 and 137 |
| Stalls | 1,017, of up to 255 s | Not checked |
| The largest node, MB | 76 | 61 |

So it is worse than the last run, though two single runs on different machines are no clean pair. These are the p99s of "Saved", by where the sender's district was played.

| districts | p99, s | what bounds it |
| --- | --- | --- |
| 84 on machines that stayed up | 0.6 to 9, and about 1 in most | Processors. Every machine with nodes was 87 to 97% busy in the burst, so no district met the target |
| 36 on the two that lost power | 64 to 87 | The outage. Both were only 16% busy from second 100 to 150, so the lab took about a minute to start their nodes again. It reads the whole timeline several times first |
| 40 whose apps shared one machine, and 40 on another | 68 in most, and 89 | We infer the lab's apps, as the waits are alike within each group, and change just where the apps' machine does. We failed to fetch those machines' counters |

So the figure of 87 s is mostly the lab's, but the target would be missed without it. At 3.4 ms, the burst needs 85 of the 88 cores before the emulator. It needs the 1.5 ms that [a turn](turns.md) has not reached.

Every message that had no receipt at the end was from or for a radio node, and about 290 a second were still being shown. But the machines stayed 59 to 97% busy to the end, against 13 to 34% before the cut. **We did not find what they were doing,** and that is the first thing to profile.
