# A backup of a running node filled its disk for good

**Found by** the tester `attic`, a model, on real processes.

**How it showed.** A gateway's log took 52% of its disk. It was backed up while it ran, and stopped, and the backup was copied over its folder as far as it fitted. The node never saved anything again.

**Cause.** [An earlier fix](live_backup_cuts_later_mail.md) renames every file at a stop, so the backup's files landed beside their twins and became an orphan. An orphan is deleted only once its records are durable, and it had filled the disk.

**Fix.** An opening first deletes each file that has a closed twin which begins with all its bytes (`drop_twins` in `daemon/src/data/renaming.rs`). That needs no room, and every byte is still in the twin, which is synced first.

**Test.** The script of this name.

**Cost.** A start after such a restore reads both copies.

**Limits.** From reading: a backup whose files the node no longer has, or has cut since, still needs room beside the log.
