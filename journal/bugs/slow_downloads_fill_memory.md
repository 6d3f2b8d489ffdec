# Slow downloads filled a gateway's memory

**Found by** the tester `carriers`, a model.

**How it showed.** Sixteen videos on a slow Wi-Fi added 15 MiB every 30 s. In `crowd_takes_descriptors`, apps took the descriptors that the store needed.

**Cause.** A delivery left the shared window after 30 s, though the driver still held its bytes. And there were 4,096 seats, whatever the limit on open files.

**Fix.** The driver tells the node how much it holds, and the node hands over no file past 24 MiB, or 32 for small ones. Seats for apps and pages are shared out from the real limit, after 1,024 descriptors, or half, are kept for the node.

**Tests.** `videos_wait_while_the_driver_still_holds_others_and_a_photo_does_not` in `node/core/tests/node/slow.rs`, `a_crowd_leaves_descriptors_to_the_store_under_any_limit` in `node/daemon`, and the script of this name.

**Cost.** Three slow videos keep other files of over 1 MiB waiting. Under a hard limit of 1,024 files a gateway takes 341 apps, and logs that.

## A rare peak of 83 MiB

The script later failed once in about 30 runs, with 83, 83, 45, 45, 45, 61 and then 53 MiB. Each of those is a whole number of videos, where three should be held. We could not make it fail again in about 20 runs, with a machine five times overloaded,
slow syncs, a frozen node or apps that were killed again and again. Those peaked at 39 MiB. So we sampled the memory every millisecond, traced the allocator, and closed each way that we found for a video to stay uncounted.

| what stayed | how much | fix |
| --- | --- | --- |
| A file in the queue between the node and its connection. The driver's next report overwrote the node's own count, so the node could hand over two more | Two videos | The driver counts a file from the moment that it has it |
| Freed videos. After the first is freed, glibc takes the rest from its heap, which was trimmed only every 10 s. An encoded video also has twice its length as capacity, and that half stays resident if it lay on freed pages | One or two videos at each delivery, and up to one for each that is held | Blocks of 2 MiB or more are always mapped apart |
| The mirror's cache of the file that it last read, while a holder that never answers is owed it | One video, for good | It is dropped once no holder answers |

Five videos of double length and the cache come to 84 MiB, but that is a fit and no proof. The test of the first row is `a_file_counts_before_its_connection_has_taken_it_up`.
