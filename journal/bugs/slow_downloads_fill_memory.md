# Slow downloads filled a gateway's memory

**Found by** the tester `carriers`, a model.

**How it showed.** Sixteen videos on a slow Wi-Fi added 15 MiB every 30 s. In `crowd_takes_descriptors`, apps took the descriptors that the store needed.

**Cause.** A delivery left the shared window after 30 s, though the driver still held its bytes. And there were 4,096 seats, whatever the limit on open files.

**Fix.** The driver tells the node how much it holds, and the node hands over no file past 24 MiB, or 32 for small ones. Seats for apps and pages are shared out from the real limit, after 1,024 descriptors, or half, are kept for the node.

**Tests.** `videos_wait_while_the_driver_still_holds_others_and_a_photo_does_not` in `node/core/tests/node/slow.rs`, `a_crowd_leaves_descriptors_to_the_store_under_any_limit` in `node/daemon`, and the script of this name.

**Cost.** Three slow videos keep other files of over 1 MiB waiting. Under a hard limit of 1,024 files a gateway takes 341 apps, and logs that.
