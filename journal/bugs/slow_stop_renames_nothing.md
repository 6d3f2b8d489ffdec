# A stop on a slow disk renames nothing, so a backup cuts off later mail

**Found by** the tester `attic`, a model, on real processes.

**How it showed.** A running gateway was backed up, and saved a text. It was stopped while a sync took 5 s, and the backup was copied over its folder. The text was gone.

**Cause.** The last sync holds the folder's lock, and `put_away` gives up after 3 s. The files keep their names, as [after a kill](live_backup_cuts_later_mail.md). So they do on a read-only disk.

**Still open.** No fix was built. Renaming without the lock would race with that sync, which adds the old names to the roll and the links. Waiting longer only moves the limit, and nothing can rename on a read-only disk.
The stop now logs a failed rename too, and says what to do.

**Test.** The script of this name, which is expected to fail.
