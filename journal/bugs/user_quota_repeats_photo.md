# A user's disk quota was not treated as a full disk

**Found by** a model, as a lead from reading. The fixer `store`, a model too, then showed it on an app, and the tester `depot`, another, on a node.

**How it showed.** An app whose user had too little quota for a photo fetched it 21 times in 20 s, and lost its link each time. A node took such a photo again whenever it was offered, and each time saved no text for 10 s or more.

**Cause.** Not the error, as the lead had it: the store knew `EDQUOT`, and SQLite reports it as an I/O failure, which the app takes for want of room. But after a failure both asked `statvfs` whether there was room again, and a user's quota doesn't show there.

**Fix.** Once room has been short, an app takes the room that it wants with `fallocate`, and gives it back, before it believes the figure (`desktop/src/reserve.rs`).
A node that gives up a file after `EDQUOT`, although the disk says it has room, notes how large its log would have been, and for 15 minutes takes no file that would bring it there (`core/src/custody/misfits.rs`).

**Rejected.** `fallocate` on the node. It would have to run on the node's loop, which must not wait for a disk. `quotactl` needs unsafe code, and knows nothing of NFS.

**Tests.** The script of this name, `disk_quota_photo_stalls_texts`, and `a_photo_that_is_over_a_users_quota_seldom_holds_texts_up_and_is_saved_once_that_is_raised` in `harbor-node`. None has a real quota, as our kernel has no format for one.
The first has a small disk whose figures are rewritten, so its error is `ENOSPC`. The second preloads a library that gives `EDQUOT`, as the third's simulated disk does.

**Cost.** A node's texts wait 10 to 15 s every 15 minutes while such a file is offered, and the file up to 15 minutes after the quota is raised.

**Limits.** An app on a file system with no `fallocate` behaves as before. A node's health report gives the disk's fullness and not the quota's, and its remnants may take up to 16 MiB of the quota.
