# Slow downloads filled a gateway's memory

**Found by** the tester `carriers`, a model.

**How it showed.** Sixteen videos on a slow Wi-Fi added 15 MiB every 30 s. In `crowd_takes_descriptors`, apps took the descriptors that the store needed.

**Cause.** A delivery left the shared window after 30 s, though the driver still held its bytes. And there were 4,096 seats, whatever the limit on open files.

**Fix.** The driver tells the node how much it holds, and the node hands over no file past 24 MiB, or 32 for small ones. Seats for apps and pages are shared out from the real limit, after 1,024 descriptors, or half, are kept for the node.

**Tests.** `videos_wait_while_the_driver_still_holds_others_and_a_photo_does_not` in `node/core/tests/node/slow.rs`, `a_crowd_leaves_descriptors_to_the_store_under_any_limit` in `node/daemon`, and the script of this name.

**Cost.** Three slow videos keep other files of over 1 MiB waiting. Under a hard limit of 1,024 files a gateway takes 341 apps, and logs that.

## A rare peak of 83 MiB

The script later failed once in about 30 runs, with 83, 83, 45, 45, 45, 61 and then 53 MiB. Each of those is a whole number of videos, where three should be held.

**Cause.** After its restart the gateway sends every video to its second folder again, which on a busy disk takes a minute. Each piece was a slice of its whole file. When pieces were sent again, one turn's letters had those of several files, and so kept them all.

We first missed that. About 20 runs of 0.4.0, with slow syncs, a frozen node or killed apps, never passed 39 MiB, but that release made no second folder there. Those runs and the code gave the first three rows below.
With those fixed, 30 runs all passed, at a steady 26 MiB. But their first minute still went up to 56, which led to the last row.

| what stayed | fix |
| --- | --- |
| A file in the queue between the node and its connection. The driver's next report overwrote the node's own count, so by reading it could hand over two more | The driver counts a file from the moment that it has it |
| Freed videos, in a heap that was trimmed only every 10 s | glibc always maps blocks of 2 MiB or more apart |
| The mirror's last file, for as long as a holder never answered | It is dropped once no holder answers |
| Every file of which a piece was in one turn's letters, and the last file while the next was read | A piece is a copy, and the last file goes first |

Sampled every 2 ms for 75 s, on a machine with six times as much work as cores, the peak was 64 or 65 MiB in four runs without the last fix, and 42 or 43 in six with it. That is the three videos for apps, and the two copies that reading one for the mirror makes.
