# A repeated import skipped what a deleted file had held

**Found by** a model, as what [the fix for bad sectors](import_after_bad_sector.md) had left.

**How it showed.** A stick did not fit, and one of the node's files was deleted. The last import exited with 0, and Ben had three of four photos.

**Cause.** The store deletes files itself, so a missing one was no sign of damage, and the note of what is in outlived it.

**Fix.** `spare/roll` has an empty file for each of the log's, which the store removes just before that. One that is left over empties the note before the next command. This replaces the rule for a start with no logs.

**Rejected.** A list of files in the note would be stale after each compaction, so a node that restarts between imports would never get through a stick.

**Test.** The script of this name.

**Cost.** One more file is made and removed for each of the log's.
