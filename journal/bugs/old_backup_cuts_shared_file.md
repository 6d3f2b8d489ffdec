# A backup by 0.3.0 cut off what that release had saved after it

**Found by** the tester `recheck`, a model, on real processes.

**How it showed.** A gateway was backed up under 0.3.0, saved a text, and was upgraded. The backup was then copied over its folder. The text was gone, and the node listed no problem.

**Cause.** 0.3.0 went on appending to its last file after a restart. The upgraded node kept that file's name, so the backup's shorter copy replaced it.

**Fix.** A start renames each file that such a release made (`daemon/src/data/renaming.rs`). The backup's files then land beside them, are on no roll, and become an orphan whose mail is taken in.
The new name has the file's length, so a backup that was itself upgraded replaces nothing with less. It keeps the log, the number and the salt, so no byte is rewritten.

| what happens | result |
| --- | --- |
| A crash between two renames | Any mix of old and new names is the same log. The next start renames the rest |
| A crash before the roll is written | A renamed file that no roll names stays in the store |
| A read-only disk, or a folder with no room for a name | The file keeps its name and is read as before. The node [starts again](read_only_upgrade_keeps_old_names.md) once the folder takes writes |
| A full quota | Nothing is copied |
| A file that is kept under `orphans` after a failed read | It keeps its name until that orphan is gone, as the name stops the store from cutting it |

**Tests.** `a_backup_by_an_earlier_release_cuts_off_nothing_after_the_upgrade` starts a node. In `node/store/tests/store/backups.rs`, `a_log_reads_the_same_whichever_of_its_files_have_been_renamed` plays each state that a crash can leave,
and the test that was expected to fail now renames as a start does. The tester's script needs the program of 0.3.0, so it is not among the checks. It passes. The table's last two rows are from reading.
The first test once failed on a busy machine, as its first life's task for orphans lived on in the test's runtime. With a runtime for each life it passed 120 times side by side.

**Rejected.** Renaming into a new log of version 2: a crash would leave two logs, and need a note of how to finish. Copying the records: that needs room, which a full store lacks.

**Cost.** An earlier release can't open the store again. A backup by one has its delivered mail delivered again, which apps show once.

**Limits.** Nothing can help if the backup is copied in before the upgraded node's first start. One old file in 65,536 has a salt that looks like this release's mark, and keeps its name.
