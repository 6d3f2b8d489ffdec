# A backup of a node that has run for 14 days drops a newer log's open calls

**Found by** the tester `attic`, a model, on real processes.

**How it showed.** A gateway of 15 days was backed up, and given an empty card. A desk showed a call, and its app and the caller's went. The backup was copied over the folder, and the call never reached the next desk.

**Cause.** `Standbys::take_in` leaves out [an orphan's call](further_backup_drops_standbys.md) that is 14 days old by the store's clock. Another log's clock is unrelated.

**Still open.** No fix was tried. The test of age should apply only to an orphan that has the store's log name, and any other should be judged by its own clock.

**Test.** The script of this name, which is expected to fail.
