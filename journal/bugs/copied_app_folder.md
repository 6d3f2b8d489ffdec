# A folder that was put back from a copy lost or repeated messages

**Found** earlier, and listed as a limit.

**How it showed.** An app whose folder was put back went on as if nothing had happened. It sent a draft that had gone since, and used numbers again, so that a message could be taken for a duplicate or use up the key of one still in flight.

**Cause.** Only `harbor app restore` told the client that it had gone back in time.

**Fix.** The app notices for itself, at its start and before it has a link. Its folder holds an empty file, which is renamed for each run, and the database has that run's number and the file's inode and time of birth. In a copy it is another
file. Under a copy that was laid over the folder, the file of a later run is still there. Either way the app goes on as after a restore. The database is written before the renaming, so no crash looks like a copy.

**Not chosen.** The file's time of change, which `chmod -R` also moves. A counter that the app leaves with its node would cover snapshots too, but is silent at any other node, and comes only after new drafts may have been written, which it can't tell from the copy's.

**Cost.** One more synced write at each start, and a table in the database. A folder that is moved to another disk is a copy too, so its waiting messages are withheld and its contacts get a notice.

**Left.** A snapshot of a whole disk or machine, a copy of a browser's profile, and a copy that was taken during the last run and laid over the folder, leave no trace on the device. Those still recover only by the next handshake.

**Tests.** `a_folder_that_is_put_back_repeats_no_draft_and_swallows_no_text` and `a_folder_that_is_renamed_keeps_its_drafts`, in the desktop's `copies.rs`.

For those, see [copy_from_last_run](copy_from_last_run.md).
