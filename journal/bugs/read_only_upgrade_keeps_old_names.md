# A first start on a read-only disk leaves an old backup able to cut off mail

Found by the tester `last-look`, a model.

**How it showed.** The upgraded node first started on a read-only card, which was then made writable. It saved mail and listed no problem. A backup by 0.3.0 was copied over its folder, and what that release had saved afterwards was gone. 85cb530 needs no read-only disk.

**Cause.** [The old files are renamed](old_backup_cuts_shared_file.md) only as the folder is opened, and a store that opened read-only recovers without that.

**Fix.** If a folder took no writes at its opening, and a file could not be renamed, the first write that succeeds starts the node again (`must_reopen` in `daemon/src/data/mod.rs`). The store stays failing until then, so it never looks well under the old names.
The same goes for a second log that could not be set apart, whose mail had waited for the next start by hand.

**Rejected.** Starting again after every read-only opening, which would drop emergencies from memory for nothing. Starting again whenever a rename has failed, which would never end if the folder takes writes and that file can't be moved.

**Test.** The script of this name. It has a sample store in place of the tester's program of 0.3.0. The second log's case is from reading.

**Cost.** One restart within the process. Emergencies that were only in its memory, and so unacknowledged, must be handed over again.
