# A backup of a running node cut off what it saved later

**Found by** the tester `depot`, a model, on real processes.

**How it showed.** A running gateway's folder was copied, as a nightly job would. It saved a text and was stopped, and the copy was put over its folder. The text was gone, and no problem was listed. 85cb530 has it too.

**Cause.** The backup had a shorter copy of the file that was being written, under the same name. `cp` writes in place, so the hard link beside the key was cut too.

**Fix.** A stop gives each file a *closed* name, which depends on its length, and the roll a new name (`put_away` in `daemon/src/data/mod.rs`). It takes the steps that a start takes for [an earlier release's files](old_backup_cuts_shared_file.md), so a crash among them leaves what that does.
The backup's files then land beside the node's own, and become an orphan whose mail is taken in.

**Rejected.** Renaming at a start as well. It would help only a node that is killed again before the copy, and every read-only start after a power cut would then need a restart. Renaming at each sync: a write to the folder for each, and a backup could find a file gone.
Files that are read-only: root's `cp` ignores that.

**Tests.** The script of this name, and `a_backup_of_a_running_store_cuts_off_nothing_once_its_files_are_closed` in `harbor-store`.

**Cost.** A stop takes a few syncs more, and waits up to 3 s for a disk that has hung. The names of a stopped node's files are a new form. An incremental backup copies each file once more.

**Still open.** A node that was killed or lost power has renamed nothing, and no program of ours runs before the copy replaces its bytes. Only never appending to a file that a backup may have seen would cure that, which is a file or a rename for each sync.
`live_backup_over_killed_node` shows it. Starting and stopping the node first is enough.

Why nothing less will do: a copy overwrites the file behind each name that the backup saw, and the node can't know when a backup or a snapshot is made. So a confirmed record is safe only in a file none of whose names existed before that record.
A further hard link fails, as the old name still leads to the same bytes, and a new file every few seconds only narrows the gap. Neither cure was built. A file for each sync takes a block and an inode for each text, which the quota doesn't count.
A rename for each sync would make a backup of a busy node miss its newest file, which is the more common need.
