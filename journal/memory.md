# Memory after a storm

## The problem

In `three-days` the nodes' tables came to 2.2 MB before the storm and 2.9 MB a day after it. At both times the 750 nodes
held about 20 bundles between them, so nearly all of either figure was spare room.

## A shorter run

The full workload takes 17 min. Its sends from 126,000 to 138,600 s, with the fiber cut only from 129,600 to 130,200 s,
keep the burst and take 2 min. That showed the same rise. The figures are `table_bytes` in the summary's `holdings`.

| build | 20 min before the cut | 40 min after the fiber's return, with 4,474 bundles left | at the end |
| --- | --- | --- | --- |
| Before | 2,283 kB | 3,772 kB | 3,060 kB |
| Queues tidied every 10 s | 2,342 kB | 2,957 kB | 2,598 kB |
| That, and a paged index | 32 kB, with 8 bundles | 517 kB | 71 kB, with 25 bundles |

The first and last builds gave the same history, byte for byte. On all of `three-days`, the last build's tables came to
50 kB at 117,824 s with 18 bundles held, 8.3 MB at 134,656 s, and 62 kB at 258,792 s with 24. That is under 3 kB a bundle at
both ends. Before, the same samples were 2.1, 14.2 and 2.9 MB.

## Causes

- Tables shrank only at the end of a patrol. A node patrols when a bundle is due or a route changes, so one that had
  emptied might not do so for days.
- The index kept up to 64 spare entries, or four times what it needed. The storm took more nodes to that floor.
- The index was a vector as long as its highest key. One bundle that outlasted the storm kept its node's whole peak.

The guess was that the first cause was the whole of it. The second row shows that it was about half of the rise.

The index now has pages of 64 entries, each freed with its last entry, so a node with one bundle has 2 kB of tables and
an empty one none. Holding a million bundles took 58.0 MiB, against 58.5 MiB before. A relay's CPU for each bundle did
not differ by more than the noise of a busy machine (4.1 and 5.8 µs, against 4.8 and 5.1 µs).

## The rest of the heap

Tables were a small part of a node. The simulator's `heap` example weighs all of it, here at 3,500 and 12,500 s of the
short run, summed over the nodes:

| nodes | before the changes, KiB | after them, KiB |
| --- | --- | --- |
| 30 relays | 2,087 to 2,946 | 2,030 to 2,036 |
| 120 gateways | 48,671 to 52,260 | 46,686 to 48,192 |
| 600 radio nodes | 27,391 to 33,314 | 27,069 to 31,706 |

Dropping a node's parts one at a time showed that the relays' rise was the stream's queues, which each kept room for 64
entries. They now keep none. The largest rise that remains is in the radio's stations, about 5 KiB a node. They keep keys and
batch numbers for each neighbour that they have talked to, which the plan bounds. That is from reading them: their parts
were not weighed, nor was a run with no storm.
