# A hurricane: 5,000 nodes and 500,000 residents

[large-routes.md](large-routes.md) has the search and the news, and [enrolment.md](enrolment.md) the desks. This file has the whole runs, a node's memory and the tools.

## In the simulator

These are `harbor scenario storm --nodes 5000 --seed 7401`, with 3.06 million messages, on `sx1262` at 23e699d3. The machine had 32 idle cores. Each run was stopped after about 570 s, so **none reached its end**. No promise was broken by then.

| | threads | reached second | CPU, s | GiB | emergencies' p50, p99 and slowest, s | target for the p99 |
| --- | --- | --- | --- | --- | --- | --- |
| One region | 32 | 396 | 6,082 | 20.7 | 1.4, 18.1, 44 | 9 |
| With `--satellites 0.1` | 16 | 332 | 5,229 | 19.2 | 1.1, 4.9, 8.9 | 4 |
| And `--counties 12` | 16 | 371 | 5,359 | 16.5 | 1.2, 7.6, 27 | 1.25 times the row above |

All three miss. With only the emergencies, the first took 13.1 s and the counties 1.09 times, so thinned runs misled us. The study of 0.4.0 gave 11.3 s, also thinned.
In the first run, only four messages settled between seconds 356 and 389, though the fiber was back and 175,750 were left. The next section says why.

The simulator kept 10.6 cores busy, and misses its 6 minutes. At 1,000 nodes to second 60, with the making of the apps, it took 35, 39 and 36 s, against 87, 92 and 85 s for 65edf1cf in turn with it.

## After the fiber's return

That lull looked like a stall, and is none. The simulator's count is of messages without a receipt, and receipts yield to texts. We played `storm` with `--satellites 0.1` and seed 7401 again, once at each size.

| nodes | accepted | shown between seconds 356 and 389 | not yet shown |
| --- | --- | --- | --- |
| 2,500 | 1,522,857 | 5,703, while two or three settled | 79 at the end, second 900 |
| 5,000 | 3,049,181 | 11,370 | 16,924 at second 646, and 143 at the end |

At 2,500 nodes, every message that was unshown 30 s after the fiber's return was from or for a radio node. That is about 790 for each channel, whose air bounds them. Of the last 79, 50 were files, and 29 were texts of one radio node.
Of the last 143 at 5,000 nodes, two were texts. Every promise held in both runs. The smaller took 915 s on 12 threads, 4,550 s of CPU and 8.8 GiB, and the larger 2,282 s on 16 threads, 12,066 s of CPU and 20.5 GiB.

## What bounds the waits

These are single runs, and the thinned ones keep a twentieth of the texts and have seed 8601. The figures are for emergencies between districts. Nothing was changed to lower them.

| story | nodes | p50 and p99, s | target for the p99 | all news, of a channel's time |
| --- | --- | --- | --- | --- |
| `storm`, thinned, to second 200 | 5,000 | 1.4, 15.3 | 9 | 2.2% |
| `storm` with satellites, whole | 2,500 | 1.2, 4.8 | 4 | 4.5% |
| The same | 5,000 | 1.1, 5.1 | 4 | |
| `front`, thinned, to second 1,500, later ones | 2,500 | 0.7, 5.4 | 8 at 5,000 nodes | 2.1% |

**With no satellites, distance bounds the p99.** The median is 1.2 s under 15 km, 7.2 s at about 100 km and 15 s at 200 km, measured along the grid. The 3% that go over 135 km have medians of 10 s and more. The p99 is 14 to 17 s in every part of the burst, so late news of the cut is not the cause. To reach 9 s, each hop would have to be about two fifths quicker.

**With satellites, the tail of a busy channel does.** Even those that go under 15 km have a p99 of 4.1 s, with a median of 1.0 s. So no choice of long routes would reach 4 s.

**News misses its 2%.** The share is its part of all bytes, times the mean channel's busy time, over the whole run. It counts loads, health and manifests as well as faults, and the summary doesn't tell them apart. Distant fiber alone may take 0.5%, and loads 1.5%.

### `calls` and `front` at 5,000 nodes

These are single runs of 41d5d0da with seed 9301, on six threads of a busy machine. Both keep every call and emergency but only a twentieth of the texts, and thinning made `storm` look a sixth to a quarter better than it is.

| story | figure | p99, s | target | CPU, s | GiB |
| --- | --- | --- | --- | --- | --- |
| `calls` with satellites, to its end | Until a desk shows a call of the burst | 4.7 | 4 | 2,447 | 6.9 |
| | Until the caller knows | 96 | 45 | | |
| `front`, to second 1,500 of 43,200 | Later emergencies | 7.2 | 8 | 1,827 | 5.6 |

In `calls` every promise held, and every saved message was shown. Its emergency texts took 5.7 s and their receipts 135 s, so calls are no slower than the lanes that they travel in: the tail of a busy channel bounds the first, and the wait of urgent receipts behind the burst's emergencies probably bounds the second.
`front` broke no promise by the time that it was stopped. `storm-long` was not played, as its texts can't be thinned and the machine had no room for the whole.

## A radio node's memory

This is an idle node with a plan of 5,000, four seconds after its start.

| build | peak heap, MB | own pages, MB | pages of files, MB |
| --- | --- | --- | --- |
| 65edf1cf | 11.6 | 12.9 | 20.0 |
| With one copy of the plan | 6.3 | 8.7 | 18.2 |
| That as a program with only `harbor node`, built for size | | 7.8 | 9.6 |

The plan was in memory three times. Sharing the daemon's copy saved 2.8 MB, and reading only the channels for a retuning saved about 3. Boxing a modem's wiring saved 0.4.
The kernel maps a program in runs of 64 kB, and a node's code lies all over ours, so the file's pages alone are over the target of 16 MiB.
The last row is 17.4 MB in all, and 12.4 with 1,000 nodes. It was a trial, and no such program is shipped.

Through the whole storm on real processes, the median radio node peaked at 28.5 MB and the largest at 32.9. In three that we looked at, 8.6 to 11 MB were the node's own, and 20 MB were pages of files.

## Health

Each linked node flooded a report every minute, so a link's share grew with the region. A report that is no news now goes once in as many minutes as there are thousands of nodes.
We ruled out keeping only the nearest thousand reports, as a watch at one gateway would lose the rest. Every gateway therefore still holds a report of each node.

With one node overdue, the watch asked every gateway for all reports every 10 s. By count, that is about 200 MB at this size. It now asks only those that its source doesn't hear by link. On 5,001 real nodes at second 620 of the storm, `harbor watch --once` at a gateway took 0.07, 0.11 and 0.10 s. The lab's plan has no addresses, so it asked no other gateway. It had yet to hear of 3,520 nodes, as a radio node makes no report while mail waits.

## The tools

The machine was busy, except for `report`.

| | 1,000 nodes | 5,000 nodes |
| --- | --- | --- |
| `region import` | 0.1 s | It was refused. The draft now has two channels with a seam |
| `region sign` | 0.6 s and 157 MB of files | 2.0 s and 83 MB |
| `report` | | 46 s, for 3 million messages |
| `plan`, laying out the designs | 47 s, and 21 s once far channels are passed over | 94 s |
| `plan` in all | Stopped after 28 minutes, in its last storm | Stopped after 50 minutes and 17 GiB, in its first two trials |

So `plan` is not usable at 5,000 nodes. Each trial ran on one thread, and a sample showed route search on top. The likely cause is that a design has thousands of small channels, where the search gains by passing large ones whole.

### Timed again

The planner was not redesigned, and nothing was made faster. These are single runs of the release profile, on invented lists of sites with 100 residents to a site.

| | 1,000 sites | 2,510 | 5,023 |
| --- | --- | --- | --- |
| `region import`, s | 0.13 | 0.45 | 1.1 |
| `region keys`, s | 0.36 | 0.78 | 1.7 |
| `region sign`, s | 0.56 | 1.3 | 2.7 |
| The operator's folder, MiB | 118 | 57 | 113 |
| `plan --jobs 2`, s | 242, and 429 of CPU | not run | not run |

That design was all Wi-Fi, so it had no mail to play by radio, and is the easy case. On the county `european`, `plan` took 238 CPU-s and played four storms for its verdict, where 0.4.0 took 78.

Eight fault seeds took 17.6 CPU-s, against 35.3 in an incremental build with no link-time optimisation, which was a few commits older. In that build's profiles no function had over 1.3% of the trials, or 2.6% of `european`'s plan.

### Two steps made cheaper

On the invented county `n5000`, in `us915` with a range of 12 km, `harbor design` took 70 s to make up its residents and 72 s to lay out its designs, on a busy machine. We stopped it after 282 s, at the start of its first two trials.
Half of a sample then went to choosing the pairs of modems that join a channel's islands, which weighed each pair against every other on the channel. A real node does the same at each start. It now looks only within earshot.
The search for neighbouring towns now tries the nearest third towns first.

We compiled the old and the new functions into one small program. Their results were identical on 42 random maps, and for the pairs on two drafts as well. These are single timings, in seconds of CPU.

| | before | after |
| --- | --- | --- |
| The pairs, on random meshes of 984, 2,400 and 4,800 modems | 0.10, 0.54, 3.3 | 0.02, 0.10, 0.29 |
| The same on a channel of that county's draft, with 2,576 | 27 | 4.1 |
| The neighbours of 4,800 places | 5.3 | 2.5 |

That does not make the command usable at this size, and it was not timed again as a whole. Its trials bound it. Each plays every node and makes every resident's app on one thread, and the chosen design gets a whole storm of hours, where 15 minutes of such a region take 12,000 s of CPU.
To finish, it would have to play only some districts, and not play a hopeless draft at all. Neither is built. Its layout also still weighs every pair of sites.

On `european` it took 288 s of CPU, and no function had over 3.3% of that. The mirror's two `drive` functions had 5% between them. So only fewer storms would bring back the time of 0.4.0, and the verdict would then rest more on chance.

## On real processes

### The question for several machines

One machine of 32 cores allowed a process 20,000 open files, and 2,500 nodes need 21,100. So `storm` with satellites ran there with 2,301 nodes.
That left files for only one thread of apps, which had submitted 51,000 of about 850,000 messages by second 106. The nodes started and carried mail, but never met the burst.

So one machine can't say whether 5,000 real nodes keep every promise through the whole burst, with some losing power at its peak. A kill on one machine also keeps unsynced writes.
The study's estimate is 57 busy cores for the nodes and 12 for the apps. The smallest set with headroom is eleven machines of 8 cores for the nodes, and three for the apps.

### The run

It had 5,001 nodes on eleven machines of 8 cores, with seed 7401. The limit on open files allowed three threads of apps on a machine, so five small machines were added for those.
Two machines lost power at seconds 127 and 130, with 910 nodes between them, and were started again 10 s later.

Two earlier tries never reached time zero, as the same 317 apps did not attach. The range of ports had one that another program was listening on, and with another range all attached. `harbor run` had called every node up, and named no cause.

| when it was stopped, at second 907 | |
| --- | --- |
| Promises | None was broken, but the story was unfinished |
| Sent, and refused | 3,061,486 and 12,101. Of those, 69 needed no radio |
| **Saved and not yet shown** | **457,724** |
| Emergencies across the radios, p50 and p99 | 4.4 and 115 s, with the outages |
| The largest node | 182 MB |

The nodes' machines were too small for the burst, with loads of 50 to 90. But they were half idle at the end, with the fiber back for almost ten minutes, so that doesn't explain the backlog.
The simulator had only 140,000 unshown by second 396, without satellites. With satellites it had 0.6% unshown by second 646, so it does not reproduce this. The run's record was not kept.

### The question for a second run

One machine does not reproduce that backlog. We played the story with 501 nodes and 50,000 residents, as six `harbor run`s in one network namespace, and killed one of them with its 100 nodes from second 127 to 137. Other work kept the load at up to 180 on 32 cores.
By second 384, 54 s after the fiber's return, every gateway reached every other, and 4.9% of the saved messages were unshown. They waited for the air, as in the simulator.

So neither a machine's return nor a shortage of CPU is enough at that size. What is left needs the whole region: 767 fibers return at once, and 1.4 million texts then cross a mesh of 200 relays.
Where does the backlog lie at that size: at the nodes, in the emulator's links, or in the apps? One machine has neither the cores nor the open files. The second run keeps the first one's eleven machines of 8 cores for the nodes, so as to meet the same conditions, and has five of 4 cores for the apps. It records every node's status each minute.

That run reproduced the backlog, and [slow-machines.md](slow-machines.md) has its cause and what was done.
