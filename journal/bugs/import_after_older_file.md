# A repeated import skipped what an overwritten file had held

**Found by** the tester `restore`, a model. It is another trigger of [import_after_deleted_file](import_after_deleted_file.md).

**How it showed.** A stick did not fit, and a running node's backup was then copied over its folder. The last import exited with 0, and a text on the stick was never shown.

**Cause.** The copy made a file shorter, at a record's end. That was neither damage nor a missing file, so the note of what is in outlived it.

**Fix.** The note has the length of each of the log's files. One that is shorter empties it, unless the roll says that the store has cut that file itself.

**Test.** The script of this name.
