# A backup without files held those of the outbox

**Found by** the tester `reports`, a model.

**How it showed.** With 17 photos of 8 MB that had no receipt, `backup --without-files` failed as too large, so no backup was possible.

**Cause.** It left out the history's files, and not the client's own copies.

**Fix.** It leaves those out too. A restored app can't send such a file again, so it marks it as withheld, and doesn't take it back from a node that has it.

**Test.** `a_backup_without_files_has_none_from_the_outbox_and_stops_none_that_is_saved`, in `crates/resident/desktop/tests/app/backup.rs`.

**Cost.** The restored app never shows such a file as delivered.
