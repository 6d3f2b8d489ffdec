# A full disk never recovered if what was left on it were photos

**Found by** the tester `cards`, a model.

**How it showed.** 1.6 MB was live in 8.5 MB, as four photos of 400 KB that each ended a file. The node never saved again.

**Cause.** A rescue must move a file's last live record, and has only the reserve for that. And compaction's copy of one photo waited for the disk, with every text behind it.

**Fix.** A record of over three quarters of the reserve begins a new file. No waste then lies before it, and a rescue cuts the file back to its end without moving it.
A copy that compaction could not write is taken back, as its original is still on the disk.

**Tests.** `a_full_disk_recovers_though_what_is_left_is_larger_than_the_reserve` and `a_copy_that_does_not_fit_holds_up_nothing` in `node/store/tests/store/failing.rs`, and the script of this name.

**Rejected.** A reserve of 4 MiB can't be had on a disk that is nearly full already, and FAT can't punch holes.

**Cost.** A file for each photo of over 192 KiB, and so a sync of the folder. The format is unchanged. In a file that an earlier release wrote, the waste before such a photo stays until there is room to move it, or it leaves.
