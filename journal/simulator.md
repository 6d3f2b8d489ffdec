# One thread, the real code, and a jump to the next deadline

## The problem

Radio tuning and fault tests both need whole regions played repeatably and fast: 12 hours of 750 nodes in
2 minutes, and three days in 30. The figures must be the product's, so nodes, clients and bytes are real.

All timings here are from a 32-core VM that other builds and runs kept at a load of 10 to 230. One binary
took 38 s and 23 s for the same run minutes apart, so only runs made side by side are compared.

## The design

One thread keeps a tournament tree with a leaf for each channel, link and node, and jumps to the earliest.
Ties go by a fixed order. Only pure work is on other threads, so their number can't change a history.
In a profile of `storm-long` the tree took 3 s of 504 s and the channel physics 7 s. The rest is nearly all
the product's code, so the simulator gets faster only as that does.

| part of the loop (commit 514fefe, built without LTO) | s |
| --- | --- |
| radio carrier: hearing 810,000 frames at every member, and deciding what to say | 254 |
| the rest of the node | 138 |
| apps | 57 |
| the simulator, the physics and the rest | 55 |

Much of it looks like waiting for memory: 25 s went to `Duty::expire`, which mostly reads one queue's front.

## What was tried

| option | measured | kept |
| --- | --- | --- |
| Heap on huge pages | 116 s of main thread against 155 s, to second 2,664 of `storm-long` | Yes. glibc takes the setting only at start, so `harbor sim` restarts itself |
| mimalloc | 30 s against 38 s on the first hour of `three-days`, with 294 MiB against 247 | No. An allocator is set for the whole binary, and radio nodes have 16 MiB |
| Fat LTO and one codegen unit | 19.4 s on that hour, against 22.0 s with thin LTO and one unit, and 23.3 s with neither | No. The build took 200 s against 95 s |
| Pack each distinct text once | 247 CPU-s against 286 on `storm`, with the same history | Yes, and unpacking likewise. It gains nothing when all texts differ |
| Make the apps on all cores, in rounds in which nobody meets twice | 7 s of wall time for 110 CPU-s, with 160,000 pairs | Yes |
| Diffie-Hellman between identities in Edwards form | 42 us against 69 us | Yes, in the client |

## Sharing a frame's hearers among threads: built, and removed

Commit e72a73f has it, as `harbor sim --threads N`. Each spinning thread owns a fixed share of the nodes,
so that they stay in its cache, and drives those that hear a frame. Outputs are sorted by node, and the loop plays
any share that is not yet begun. The history of `storm-long` had the same hash on 1 thread as on 4, 6 and 8.

| `storm-long`, pairs run side by side | load | threads | wall, s | main thread, CPU-s |
| --- | --- | --- | --- | --- |
| First version | about 55 | 1 and 8 | 271 and 317 | |
| The loop goes on alone for 2,000 frames after a stall | 75 to 100 | 1 and 4 | 279 and 312 | 160 and 168 |
| For 200 frames, and the lock has its own cache line | 45 to 130 | 1 and 6 | 248 and 253 | 176 and 157 |
| The same again | 35 to 80 | 1 and 6 | 212 and 224 | 164 and 158 |
| The same again, with a core for every thread | 30 to 35 | 1 and 6 | 193 and 161 | 178 and 143 |

On an overloaded machine it loses, as a worker thread that loses its core in the middle of a share stalls the loop for a
time slice. We removed it for that. The last row came afterwards: with cores to spare it saves a sixth of
the wall time, for five more spinning cores. It saves no more because apps, timers and heartbeats stay on the
one thread. We had no idle machine. If a sixth decides the target there, it is worth bringing back.

## Parallel time: reasoned, not built

Threads can run ahead of each other only by the least delay between their nodes. That is 2 ms on fiber. On
a channel it is about 30 ms, and nothing if there are hidden terminals. A calm second of `three-days` costs
6 ms of CPU, so a window of 2 ms holds 12 us of work, which is a few events. With all 30 channels busy, a
window of 30 ms holds about four frames' ends at most. A barrier that often needs spinning threads, as above.
Tuning can run several seeds at once with no such cost.

## Removing work

The profile is flat. In the storm no function has over 6% and no line over 3%, and the top lines are
the first reads of a node's fields, which points to cache misses. The VM has no counters to prove it.

| option | measured | kept |
| --- | --- | --- |
| The radio keeps its first lapse and its rivals' sums, and searches don't queue dead ends | 172 CPU-s against 174 on `storm-long`, and 109 against 110 to second 2,600 with both on one core. Same history | Yes, but the gain is within the noise |
| glibc with a thread cache of 2,000, no fast bins and no trimming | Second 3,233 after 120 CPU-s, against 3,544 after 121 | No |

That cache also caused a bug. Another change, made at the same time, cleared a rival's head without updating
the cached minimum, so nodes yielded to it for ever and `storm` failed a seed. Commit 277db73 fixed that.

## A second try at the CPU time

We hoped to cut it by two or three times, and got a tenth to a quarter. Each pair ran side by side on one core of a loaded machine. Each change below left the hash of the history and the summary as it was, on shortened runs.

| CPU-s with `sx1262` | 221bba6 | 42e8e65 |
| --- | --- | --- |
| `storm` on `grid`, seed 51 | 187 | 149 |
| `storm-long` on `shore`, seed 81, to second 3,000 | 229 | 204 |
| `storm-third` on `mesh`, seed 81 | 113 | 102 |

| change | share of the profile before |
| --- | --- |
| The lab holds both secrets of each pair that it acquaints, so a table of the base point's multiples gives the same keys | The curve had 25% of `storm`. Setting up 52,000 pairs and playing 100 s went from 31 to 21 CPU-s |
| A search skips a sender that can improve no label on its segment | Searches had 15 to 20%. It helps only where all members hear each other |
| A node no longer lists everyone's health to make its own report | 3 to 6% |
| The ledger knows its first lapse, and an idle radio doesn't work out its reserve | About 3% |
| mimalloc, loaded with `LD_PRELOAD` | 29.9 CPU-s against 30.8 on huge pages. Not kept |

What is left is flat: no function but the route search has over 6%. A build that is incremental and has no LTO inlines almost nothing, and took a fifth to a half longer, so profile only the release build.

Sealing and opening on other threads was not built. The apps are 6% of the planner's storms and at most a fifth of the loop in a burst. They can run only one hop of 0.2 ms ahead of their nodes, which is two or three packets, so a thread would have to spin for that fifth.

## Where it stands

Both targets are missed on the machine that was measured, and the bottleneck is the one thread that runs the nodes and apps.

| run | load | wall, s | main thread, CPU-s | target, s |
| --- | --- | --- | --- | --- |
| `storm-long`, near commit e72a73f | 30 to 35 | 193 | 178 | 120 |
| `three-days`, commit 583dc64, before huge pages | 10 to 230 | 2,958 | 2,921 | 1,800 |

In `three-days` the first 36 calm hours took 832 CPU-s, the 12-hour cut about 1,550, and the last day 530.
A later build, a little before e72a73f, took 781 for those 36 hours and 777 for the cut. We stopped it at second
190,000. At its calm rate it would have needed about 2,100 CPU-s in all, which is an estimate.

## Does anything grow?

At 583dc64 `three-days` sent 6,240,773 messages, and none was left unsettled: 1,594 were refused, and 80
were never shown. `peak_dedup_bytes` was 1,792. The nodes' files ended at 7.5 MB in all. A later
build's were between 7.0 and 7.5 MB in samples of the calm before the cut.

The process grew from 340 to 451 MiB in the calm, which looked like a leak. It is the apps. The timeline
introduces about 700 new pairs of residents every 1,000 s, and each app keeps a conversation for good. From the
live heap at two stretches of 12,975 s we solved for 0.84 KiB a new pair, and 0.12 KiB for the first message
in each direction. That predicted a third stretch within 2%. Meanwhile the nodes' tables stayed at 2.6 MB.

The nodes did keep some of a storm's memory, though. We weighed each by dropping it under a counting
allocator (`examples/heap.rs`), just before the cut and at the end, in smaller counties.

| all nodes' heap, KiB | gateways before | after | radio nodes before | after |
| --- | --- | --- | --- | --- |
| 50 nodes, as found | 3,191 | 3,828 | 1,253 | 2,006 |
| 50 nodes, with f7238f3 and other changes to the radio | 2,879 | 2,944 | 1,743 | 2,020 |
| 150 nodes, likewise | 8,630 | 8,830 | 6,026 | 7,334 |

Several hash tables and queues never gave back their peak, and the index kept room for 1,024 entries. The
patrol now shrinks them. Radio nodes still end about 11 KiB higher each. We did not trace that. It is
likely the records of the last 256 batches and the neighbours' keys, which are bounded and fill only with use.

## Wrong guesses

- We expected heartbeats to rule a 12-hour run. The whole stream carrier took 22 s of the 504.
- We expected sharing a frame's hearers to halve a storm. It took at most a fifth off the main thread.
- We expected the radio's hottest lines to add up to a fifth. Removing them moved the total by 1%.
- We expected the text model to be the apps' main cost. The key exchanges of `contacts.csv` cost more.
- Sampling every node's status 500 times took 2.7 s, a ninth of the first hour of `three-days`. It is now 250 times.

## Choices in the physics

docs/internals/lab.md lists each reading of the scenario format. Three affect results.

- A slot must stay clear throughout, and is not just sampled at its end. Ordered slots rely on every wait
  restarting when a frame ends. A real modem that only samples would keep less order when a whole frame fits in a wait.
- A lost TCP packet is found by the next one's acknowledgement, as in Linux, and else after 200 ms. A fixed
  200 ms for each loss would overstate the tail on a busy link.
- A power loss is silent to peers, and packets already on the link still arrive. Dropping those would hide
  a node that acknowledges before its sync.

## What it left out

Health traffic was off by default, though real nodes always send it. Turning it on broke two tests. An idle valley's busier channel spent 4.7 s of an hour on the air, against a limit of 3.6 s.
A photo over two 15 s satellite windows took 9,404 s, against a limit of 8,400 s. Each keeps its limit with health off, and has a second, wider one with it on. What health costs a small window was not reduced.

A wiped node was also taken to be only as old as the run, which gave it nearly its whole duty. It now has what a real one has, and two fault seeds in five start some or all nodes that way.
