# A backup of a running node's whole folder cut both of its logs short

**Found by** a tester, a model, on real processes.

**How it showed.** A gateway with no links was backed up while it ran, with `node.second`. It saved a text and was killed, and the backup was copied over its folder. The text was never shown.

**Cause.** The backup had a shorter copy of each log's last file, under the same name. [Renaming at a stop](live_backup_cuts_later_mail.md) can't help a node that is killed.

**Fix.** That page shows that a record is safe only under a name that is newer than it. So the second folder's log moves to a new name after each sync, before it acknowledges anything (`daemon/src/data/editions.rs`).
A backup's copy then lands beside it, and the next start joins the two. Keeping only the one that has gone further would be wrong after a wipe, when that is the backup's.

**Rejected.** Renaming in the data folder: a backup of a busy node would miss its newest file, where nobody needs a backup of the second folder. A file for each sync takes a block for each text.
Moving the second folder away from the key only moves the fault to a backup of the whole machine.

**Tests.** The script of this name, and the test in `editions.rs`.

**Cost.** A node with no mirror makes a rename and one more sync for each group of texts. A backup that includes `node.second` can complain of files that have vanished.
