# An independent check, on real processes and separate machines

The tests' power losses are on a model of a disk, and SIGKILL keeps the page cache. So nothing had shown that real files
survive a real power loss. The runs below are a model's, as the product is. They were written apart from it, with scenarios of their own
besides the storm. `harbor check` and a second checker that shares no code with it judged every history, and always agreed.

**No promise was broken in any run.** The storm did miss its limit of `unsettled=0`.

The machines were AMD EPYC virtual machines on one private network, with ext4. Their traffic went through tunnels that
use their own cores, and their speeds vary. Each run was made once. The method is in
[docs/reference/emulator.md](../docs/reference/emulator.md#several-machines). The scenarios' generator was a throwaway script, and is not kept.

## Six machines

Six one-core machines each held one district. A seventh ran the apps, and an eighth the emulator.

### Custody alone

A sender's app repairs whatever nodes lose, so an ordinary run would pass with no syncs at all. Here 9,000 senders each
wrote twice and left for good 0.4 s later, and the recipients stayed away until the end. All 24 nodes lost power together
seven times in 184 s, twice while half of them were cut off. One disk was held to 150 operations a second. A control ran
beside it on the same machines, with `fsync` and `fdatasync` replaced by functions that do nothing. Both were at cda7f74.

| | sent | accepted | accepted and never shown |
| --- | --- | --- | --- |
| The product | 18,000 | 17,432 | 0 |
| The control | 18,000 | 17,471 | 17,223 |

The control still "kept every promise" by both checkers, as its messages had 72 hours left. Only the limit
`accepted_unshown=0` failed it. A run without limits shows little.

### Every fault, under load

There were 36 nodes, 3,024 residents, 300 moves, and 200 messages a second for 300 s. All 60,115 messages were shown once
and reported delivered, in each of two runs.

| seconds | first run, at cda7f74 | longest wait of a message sent about then |
| --- | --- | --- |
| From 15 | One disk is held to 60 operations a second | |
| 16 to 26 | One machine loses power | 84 s, with the next row |
| 26 to 99 | One is destroyed, and replaced by an empty one | |
| 143 to 168 | Two are cut off from the emulator | 57 s, with the next row |
| 168 to 189 | One is cut off from all, and then loses power | |
| 189 to 209 | One can hear and can't be heard | 38 s |
| 230 to 235 | All six lose power | 7 s |
| 261 to 281 | One is frozen, and another's clock jumps 40 days | 24 s |
| 296 | The machine with the slow disk loses power | 4 s |

In the second run, at 4dadb0e, two machines' file systems were full from 122 s to 222 s, and one of them lost power while
full. A third machine lost power three times. The relay and gateways that we asked reported `failing` and pushed back. The machine that
kept its power recovered by itself once there was room. The median message of that time waited for the disks, up to 109 s:
a node with a failing disk still advertises its links, and two such districts split the ring.

Beside that run, two real `harbor app` processes and their gateway kept their folders on the third machine. All 3,940
texts that `send` had confirmed were there afterwards, once and in order.

### Again, with windows and the later routing

We repeated both runs once bundles could resume, search and go round a failing disk. The six machines had two
cores each, and the other two had four. The builds had no link-time optimisation. Both judges agreed on every history.

| custody alone, with the same faults | sent | accepted | accepted and never shown |
| --- | --- | --- | --- |
| The product, at 623d7d6 | 18,000 | 16,502 | 0 |
| Its control | 18,000 | 16,521 | 16,521 |
| The product, at 6fb5e75 | 18,000 | 16,492 | 0 |
| Its control | 18,000 | 16,541 | 16,466 |

For the run under load, each district gained an island gateway, linked to the next machine for 6 s in every 12 at 256 kbit/s.
Sixty photos of 600 kB, each needing at least four calls, went to and from the islands. At 6336d85, 15 of those photos were
refused for overload, all in the last 90 s. The other 60,688 messages were shown once and reported delivered by 450 s.

| seconds | fault | longest wait of a text between gateways' residents, sent about then |
| --- | --- | --- |
| From 5 | One disk is held to 60 operations a second | |
| 15 to 23 | One machine loses power | 14 s |
| 35 to 73 | One is destroyed, and replaced by an empty one | 57 s |
| 112 to 137 | Two are cut off from the emulator, and one of them loses power | 33 s |
| 152 to 192 | One's file system is full | 49 s |
| 207 to 222 | One can hear and can't be heard | 16 s |
| 230 to 237 | All six lose power | 20 s |
| 257 to 272 | One is frozen | 15 s |
| 287 | The machine with the slow disk loses power | 12 s |

The median text took 40 ms while the disk was full. That is no comparison with the 109 s above, where two districts were full.
Half the photos took under 135 s, and the slowest 406 s. The same faults at 2d05f91 gave 13 refusals and 60,690 delivered by 486 s.

## The full region

This is the reference `storm`, seed 1: 750 nodes, 40,000 residents and 244,621 messages, ending at 900 s. Spread over nine
machines, the apps had 8 cores, the emulator two machines of 4, and the nodes six of 4. The later run had eight machines
of 4 cores: one for the apps, two for the emulator and five for the nodes.

| | simulator | one machine, 8 cores | nine machines | eight machines, later |
| --- | --- | --- | --- | --- |
| Commit | cda7f74 | cda7f74 | cda7f74 | d98c502 |
| Acceptance, p99 | 12 ms | 4 ms | 7 ms | 14 ms |
| Within a district, p50 and p99 | 6, 33 ms | 7, 38 ms | 9, 38 ms | 10, 44 ms |
| Emergencies by radio, p50, p99 and worst | 0.82, 3.4, 3.9 s | 0.83, 3.5, 7.3 s | 0.79, 3.6, 6.7 s | 0.78, 3.2, 3.9 s |
| Texts that needed the radios, p99 | 549 s | 456 s | 532 s | 451 s |
| Frames | 61,942 | 74,455 | 72,645 | 71,276 |
| Frames that collided | 406 | 4,457 | 4,175 | 1,299 |
| Airtime | 15,366 s | 16,746 s | 16,403 s | 15,865 s |
| The emulator's lateness, median and p99 | | 0.78, 1.4 ms | 0.25, 0.45 ms | 0.27, 3.3 ms |
| The largest node's memory | | 12.6 MiB | 14.0 MiB | 13.9 MiB |
| `unshown`, `unsettled` | 0, 0 | 10, 339 | 3, 154 | 0, 4 |

**Little differed from one machine.** The network added 2 to 3 ms to acceptance and to local texts. The emulator was more
punctual with machines to itself. Emergencies took the same time. We had expected the real network between a node and its
modem to upset the 10 ms slots, and it didn't: collisions were no more common than on one machine.

**The larger gap is between the simulator and any real run.** Real timing brought ten times the collisions and 7 to 9% more
airtime. The simulator settled at 860 s, and neither real run had by 900 s. Every message that was left had a radio-only
resident at one end, and receipts were still arriving in the last three seconds. The later commit has the radio's changes
for real timing, among others, and it still missed by four receipts. So a thin margin in the simulator is not enough.

## One machine

Seven scenarios on real processes passed at d98c502 and at bd933a0. The nodes' stores and logs were also searched for
bodies that don't compress, up to 512 KiB of each file, and held none.

| scenario | faults | messages |
| --- | --- | --- |
| Churn | About two a second: kills with kept, old or empty disks, pauses, corruption, clock steps and one-way cuts. Also fiber cuts, moves and apps' restarts | 13,435, all delivered |
| Last copy | All nodes are killed every 4 to 8 s, while senders leave for good | 6,000. All that were accepted were shown |
| Amnesia | All nodes at once are rolled back three times and wiped once, with clocks 30 years out | 5,577, all delivered |
| Shelter | The fiber never returns, a district is destroyed, and a shelter's node is wiped | 42, all delivered |
| Expiry | Clocks are up to years out, and some lifetimes end while the recipients are away | 1,500. Only those expired |
| Full | Stores of 1 MiB fill, while nodes crash | About 2,050 accepted and delivered. No emergency was refused for quota |
| Scripts | Four real `harbor app` clients, while nodes and apps are killed, frozen, wiped and rolled back | About 2,500 texts and a file, once and in order |

Churn and Amnesia had their last receipt 130 to 170 s after their last fault, about the first wait of
repair over radio.

### The later behaviour

The later check kept those seven and their limits, searched whole files for plaintext, and added these. All but the
last row passed at 6fb5e75.

| scenario | faults | messages |
| --- | --- | --- |
| Photos | Photos of three or four calls cross 18 separate paths. In mid-transfer, either end or both are killed, wiped or rolled back. Also cuts, pauses, corruption, clock steps, and a sender who leaves | 755, of which 34 are photos. All delivered |
| Scarce | Three radio hops at 1% duty, with nodes killed and wiped | 198, all delivered |
| Mailbox | 2 MB waits for an absent resident of a 1 MiB node that all other mail must pass | 1,210. The others' 300 texts each took under 10 s |
| Restores | 30 of 90 apps are restored 40 times, while nodes crash. The restored conversations are judged by their bodies | 3,612. None twice on a screen, and 29 drafts withheld |
| Backup | A real app is restored twice, once with every node wiped | 114, each once and in order. Its three drafts were withheld |
| Disk | A limit on file size makes real writes fail, at a relay and then at the sender's gateway | 58. They went round the relay, and the gateway saved none until it could write |
| Upgrade | Nodes and apps of dc32c3f are killed with mail in mailboxes, in transit and in an outbox. The new build opens their folders and an old backup, for a while beside an old neighbour | 165 texts and a photo. Those that nodes held arrived with their sender's app off |
| Maze | Lasting faults leave one way, by radio, a window and fiber | 22 emergencies, all shown by 208 s. **Two had no receipt at the end, at 420 s** |

No promise was broken, but these were slow:

| finding | since then |
| --- | --- |
| After its receiver restarted, a photo lost half of every call: 413 s in the simulator, against 124 s | Fixed in fc828ce |
| Mail that a neighbour refused was sent again without rest, 152,000 times in two simulated hours, and held other texts up for 50 s | Fixed in 2d05f91 and 4447a5d |
| In the simulated maze, an emergency waited 5,130 s before it searched and arrived | About 180 s. Ordinary texts still take up to two hours there |
| The maze's two receipts take 1,430 to 5,270 s over four seeds in the simulator. At dc32c3f some emergencies did not arrive in a day | Open |
| Churn missed its end of 320 s twice, with one and five texts of radio-only residents unsettled | Open, and not new. The simulator overruns 320 s in 17 of 96 seeds, against 19 at dc32c3f, and is done by 541 s in all. Five more real runs all ended by 244 s, and two of five at dc32c3f took about 500 s |

Two guesses of the checker's were wrong. It expected a restored app to show no trace of what it had received since the backup,
but those messages may stand as pending gaps. And photos that it sent in a run's first 3 s were refused for overload, as
the promises allow, so it sent them later.

## The full region, with trains and deputies

This is `storm`, seed 911, at 0d3dfb5: 750 nodes, 40,000 residents and 244,884 messages, ending at 900 s. The apps had a machine of 8 cores, the emulator two of 4, and the nodes four of 4.
The emulator had no real-time priority. Each run was made once, and both checkers agreed.

| | `ideal`, simulator | `ideal`, seven machines | `sx1262`, simulator | `sx1262`, seven machines |
| --- | --- | --- | --- | --- |
| Acceptance, p99 | 12 ms | 17 ms | 12 ms | 14 ms |
| Within a district, p50 and p99 | 6, 28 ms | 14, 43 ms | 6, 32 ms | 12, 40 ms |
| Emergencies by radio, p50, p99 and worst | 0.85, 5.1, 8.9 s | 0.82, 6.1, 7.8 s | 0.74, 3.3, 4.1 s | 0.84, 3.6, 5.6 s |
| Texts that needed the radios, p99 | 466 s | 464 s | 495 s | 512 s |
| Trains | 19,305 | 19,271 | 19,307 | 19,236 |
| Frames, and those that collided | 57,630, 4,863 | 58,701, 5,676 | 50,744, 3,770 | 52,078, 5,452 |
| The largest gateway and radio node | | 21.3, 18.5 MiB | | 21.3, 18.4 MiB |
| `unshown`, `unsettled` | 0, 0 | 0, 0 | 0, **24** | 0, **1** |

No promise was broken, and no modem went over its duty. **On `sx1262` the limit of `unsettled=0` was missed,** in the simulator too. On the machines, receipts were still arriving in the last four seconds.

We had expected the network between an SX1262 and its driver to spoil that run, as each frame takes several round trips. It cost the emergencies 0.3 s at p99.
