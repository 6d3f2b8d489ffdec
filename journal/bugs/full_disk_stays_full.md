# A disk that had really filled never recovered

**Found by** the testers `core` and `leads`, both models.

**How it showed.** A disk with less room than the quota filled with photos and a few texts. The photos were collected, 6 KB was live in 8.4 MB, and the node never saved anything again.

**Cause.** A full disk only deleted files with nothing live. Compaction could free the rest, but it stopped while writes failed, and its copies would have queued behind the write that didn't fit.

**Fix.** The store sets aside up to 256 KiB in `spare/reserve`. When the disk is full it gives that up, copies the last live records of its emptiest file to a new one, syncs only that, and cuts the old file
back (`store/rescue.rs`). Each step frees at least what it took, so a small reserve serves for any amount of waste, if no record is too large to move (see `big_photos_keep_disk_full`). Records that wait for the disk and have since been removed are never written.

**Tests.** `node/store/tests/store/failing.rs`, which also cuts the power at each step, and the script of this name. The store's random trials passed 6,000 seeds.

**Rejected.** Punching holes needs no reserve, but frees nothing where small live and dead records share each block, and FAT has none. A reserve of a whole file would take 4 MiB on every node.

**Cost.** That reserve. As before, a crash on a full disk may bring back removed records, which their recipients drop as duplicates.
