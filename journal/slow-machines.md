# Nodes that are short of CPU

## The problem

On 5,001 real processes, 15% of a storm's messages were unshown ten minutes after the fiber's return. [hurricane.md](hurricane.md#on-real-processes) has that run, and the question for a second.

The second run was of 41d5d0da, with seed 7401, on the same layout of virtual AMD EPYC machines, whose network is tunnelled and whose speeds differ. Two machines lost power at about second 127. It was played to its end at second 900.
Every promise held, and 498,460 saved messages (16%) were unshown, with one emergency among them. These are sums over the nodes that answered within 5 s, at the sample nearest to each time.

| about second | 300 | 400 | 600 | 860 |
| --- | --- | --- | --- | --- |
| Messages shown, millions | 1.61 | 2.36 | 2.47 | 2.55 |
| Ends of links that are down, of 3,174. None is cut after second 330 | 1,605 | 715 | 921 | 991 |
| Contacts lost so far | 2,255 | 8,228 | 22,656 | 41,250 |
| Bundles that came back unanswered, millions | 0.04 | 6.0 | 26 | 54 |
| Bundles that wait at nodes, millions | 1.1 | 2.9 | 6.7 | 11.1 |

Nothing was lost, and the lab was not the bottleneck. The apps' machines were 44 to 79% idle, and the emulator's links took under 1% of the machine that we profiled.
The nodes were: after the fiber's return eight of the eleven machines were 1% idle, so a gateway or relay had about a tenth of a core. On two, the host took a quarter and a third of the time besides.

So the lab started it, but the product kept it going:

1. A turn of a node's loop took over a second, so it sent its heartbeats late and read its peers' late. Sound links went down, a few seconds after each handshake.
2. Each such end is news to the whole region, and each node then searches its routes again. Route search was over a third of all samples.
3. A session's unanswered bundles went another way, though the peer had most of them. So each end made copies, and at last 22 bundles waited for each unshown message.
4. Both made the turns longer.

A Raspberry Pi is not much faster than a tenth of such a core, so this is no mere artefact of the lab. The simulator can't show it, as its nodes take no time to think.

Our wrong guesses were the apps' threads, the emulator's links, and a machine that had not rejoined. The last looked likely, as 18% of the nodes had lost power.

## The options

| option | verdict |
| --- | --- |
| A longer silence for all links | Not built. Every real cut would hold texts for that long |
| A link that comes back soon earns a longer silence | Not built. A peer can't tell a slow machine from a link that really flaps, and those should be left at once |
| A thread that sends heartbeats for the loop | Not built. It mends only the sending, and wakes an idle node twice as often |
| **A node measures how late its own tick runs, and asks both ends of its links for eight times that** | Built. A node that keeps up asks for nothing |
| **A batch of inputs may last as long as the drive before it** | Built. It was 1 ms, so a slow node could take one input for each search of its routes |

### The question for a third run

One machine can starve 500 nodes: held to one busy core from the fiber's return, the old build lost its links and showed 199 messages in 90 s. But a comparison on two cores each told nothing, as other work then starved the apps as well, and searches there are a tenth the size. Does the whole region now drain on the machines on which it collapsed? Only the same layout can say.

## The third run

It had both changes, the same story, seed and power losses, and fresh machines of the same sizes. It too was played to its end, and every promise held.

| | before | with both changes |
| --- | --- | --- |
| Saved and unshown at second 900 | 498,460 | 14,906 |
| Shown by about second 400, millions | 2.36 | 2.88 |
| Contacts lost after second 300 | About 39,000 | 29 |
| Bundles that came back unanswered | 54 million | 41,000 |
| Bundles that wait at about second 860 | 11.1 million | 83,000 |
| The burst's emergencies across the radios, p50 and p99, s, with the outages | 8.2, 201 | 6.5, 137 |
| Until a message of the burst is saved, p99, s | 38 | 55 |
| The largest node, MB | 116 | 61 |

Each column is one run, and they are not a clean pair. The second set of machines lost at most 6% of their time to their hosts, though their loads again reached 124. Its build also had an hour of other commits. The two changes were not measured apart, and we did not trace why saving got slower.
`a_machine_that_falls_behind_keeps_its_link` shows the grace alone, and fails without it. The longer batch has no test.

## What is left

Every one of the 14,906 was from or for a radio node, and such mail was still being shown at 250 a second. The simulator has 143 left at that time. Here the machines were full until the fiber's backlog had gone, and the air carried half as much from second 400 to 500 as from 600 to 700.
So these waits are those of machines that are too small, with no real-time priority. They are no figure for a deployment.

Links that really flap under a large backlog still multiply it, as nothing bounds the copies that their ends make. And nodes still took in 2.9 million duplicates in this run. Origins that sent again what was only queued are the likely source.
