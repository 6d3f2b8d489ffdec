# A running node's log files, copied back without their roll, reopened a closed call

**Found by** the tester `attic`, a model, on real processes.

**How it showed.** A backup from before a call was copied over a stopped node's folder, without `spare`. The call had been closed, and was new at the next desk a minute later.

**Cause.** Since [a stop renames files](live_backup_cuts_later_mail.md), the backup's file and its twin had one number, which was taken for a fork. Each later file became an orphan of its own, so the call was taken in without its close.

**Fix.** That of [the full disk](live_backup_wedges_disk.md): the backup's file is deleted before the logs are told apart.

**Test.** The script of this name.

**Limits.** From reading: if the store has cut the twin since, the two still look like a fork.
