# A simulator on many cores

## The problem

One thread took about an hour to play `storm` on 5,000 nodes to second 420, and the target was 6 minutes on 32 cores. A seed had to give one history on any number of threads.
The saved fault trials also depend on the exact order of events, so small regions had to keep their histories.

## The options

Only the last was built this time.

| option | why or why not |
| --- | --- |
| Share each frame's hearers among threads | [Built earlier](simulator.md#sharing-a-frames-hearers-among-threads-built-and-removed). It saved a sixth |
| Keep the old order exactly, in every region | A channel's members draw from one random stream, and a cable takes 0.2 ms. That is 2.1 million meetings of all threads in 420 s |
| Add a delay between shards | It would change the slots and collisions that the simulator is there to measure |
| Shards of about a district, with a copy of each shared channel and link in each | Windows of 10 ms with the fiber cut, and 2 ms with it up. A region of under 400 nodes is one shard, which is the old loop |

A shard learns of another's frame up to 10 ms late, which is before any modem senses it. Where all members hear each other, a frame can be spoiled only by one that starts in about its first 17 ms, so that is known before it ends.
A hidden member can spoil it in its last microsecond, so such a channel stays in one shard. `mesh` therefore gains nothing. An app is only 0.2 ms from its node, so it moves to the shard that its resident walks into.

## Is it the same simulator?

- `village`, `blackouts` and `short-lifetimes` gave the same bytes of history and summary before and after. Eight fault seeds settled at the same times, in 37.7 CPU-s before and 37.8 after.
- `crates/lab/sim/tests/shards.rs` plays 400 nodes on one thread and on three, and checks that a frame collides exactly if it overlaps another.
- `storm` on 1,000 nodes, seed 601, gave emergencies a p99 of 5.6 s, as one thread did in 0.4.0. The product changed in between too.

## What bounds it

The machine had five to nine times as much work as cores, and 32 threads got 1.6 cores in all. So we timed each shard's turn in CPU time, and dealt each window's turns to 32 imagined cores in the order of the queue.
The *path* is the sum of those windows and the work between them. It leaves out the waking of threads, so it is a floor and no wall time. `experiments/simulator/critical-path.patch` has the probe.
The build had no link-time optimisation. These are single runs of `storm`, seed 601, on `sx1262`.

| seconds | 1,000 nodes: CPU-s | path, s | 5,000 nodes: CPU-s | path, s |
| --- | --- | --- | --- | --- |
| Making the apps | 64 | | 326 | |
| Booting, before 0 | 50 | 15 | 345 | 46 |
| Calm, to 30 | 7 | 3 | 89 | 30 |
| The burst, to 50 | 59 | 5 | 378 | 22 |
| The rest of it, to 150 | 350 | 27 | not played | |
| The cut, to 330 | 114 | 31 | | |
| The fiber's return, to 420 | 255 | 49 | | |

A burst shares out well, by 13 to 17 times. With the fiber up it is only about 3 times, probably as one route search or one gateway's attachments then fills a window. The work between windows is under 1% of the CPU time in a burst.
Serving the longest turn first could save at most a quarter in a burst, and next to nothing otherwise. Letting each shard wait only for its neighbours might halve the rest, and was not built.

After those runs, a profile at 5,000 nodes showed a fifth of the CPU time in the samples of the backlog, which asked each gateway for the whole region's health. They no longer do.

## Memory was not reduced

At 1,000 nodes the process had 0.8 GiB with the apps made, 1.5 at time zero, 2.7 after the burst and 3.2 at the end, where 0.4.0 took 2.2. One thread had the same 2.7 after the burst, so the threads are not the cause.
The likely one is that the modelled disks now also hold each message's mirror copies. At 5,000 nodes it had 9.7 GiB by second 56. We guessed at the apps' idle buffers, but they were already freed.

## Real processes on many machines

The apps of 500,000 residents need more cores than one machine of eight has. Three things tied them to one process.

| tie | choice | what was ruled out, by reasoning |
| --- | --- | --- |
| Contacts have exchanged keys before the run | Each machine makes every app from the seed, and keeps its share | Making only a share, as each app's state depends on all its earlier exchanges |
| The history names an alias, call or alert by what only its sender's app knows | The sender's thread tells the other machines, and waits for their answers before its packet leaves | Telling them without waiting, which races with the message itself |
| One history, and one rule for the end | Each machine writes its own history, and tells the first how many sends have settled. That one ends the run and merges the records | Sending every line as it comes, which adds to the burst's load |

Ports now count for each machine, and a channel is played where most of its members are, so few modems cross the network.

Five network namespaces played `storm` with satellites on 76 nodes, with apps on two. One of the three with nodes was killed for 10 s in the burst. All 6,159 messages were delivered, and the joined record kept every promise.
`harbor scenario` writes the storm of 5,000 nodes in 11 CPU-s and 0.9 GiB. `harbor check` took 26 CPU-s and 1 GiB for such a timeline of 3 million messages with the first 56 s of its history.
