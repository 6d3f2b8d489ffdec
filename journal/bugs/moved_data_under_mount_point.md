# An old log under a mount point was taken for the store

**Found by** the tester `cards`, a model.

**How it showed.** Data had been copied to a disk that was mounted over the old folder. At a boot without that disk the node saved a text in the old log, and the next boot hid it.

**Cause.** Any log in the folder overruled `node.mount`, so that data could be moved back without a further step.

**Fix.** Only the mount, or deleting the note, ends the wait.

**Tests.** `an_old_log_under_the_mount_point_does_not_end_that_wait` in `node/daemon/tests/node/disks.rs`, and the script of this name.

**Rejected.** A token in the folder would tell a copy that was moved back from an older log, but not from a backup, nor say whether the disk will be mounted again.

**Cost.** An operator who moves data back to the key's disk must delete `node.mount`. The status says so.
