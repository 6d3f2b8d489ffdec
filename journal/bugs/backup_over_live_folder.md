# A backup that was copied over a folder destroyed newer mail

**Found by** a tester, a model, as a lead. The script of this name showed it in two ways.

**How it showed.** A text that was saved after a backup was gone once that was copied back. And where the node had begun afresh meanwhile, the copy brought two logs together, and texts of one were lost.

**Cause.** A start went on appending to the last file, which the backup's shorter copy then replaced. And nothing told one log from another, so each one's records and removals fell on the other's keys.

**Fix.** A start begins a new file, so a backup holds only files that never change again. A new log has a random name in each file's name, which is version 2. The largest log in a folder is the store's, and any other
becomes an orphan, whose mail is taken in (`store/strays.rs`). Where two files have one number, two copies of a log have each gone on. Each file from there on is read alone, which can only bring back delivered mail.

**Tests.** The script, `node/store/tests/store/backups.rs`, and `the_mail_of_a_backup_that_is_copied_in_beside_a_newer_log_is_taken_in`.

**Cost.** A file for each start that writes. An earlier release can't open a store that this one began.

## Two copies that share no number

A model found what that left. Two copies of one log that had both run, and had no number in common any more, still looked like one, and each one's removals fell on the other's keys. `later_backup_over_earlier` shows it on real processes.

**Fix.** The node already kept a roll of its log's files, an empty file for each. That roll's folder now gets a new name at each start, so a backup that is copied in brings its own. The roll that names the log's last file is the store's,
and files that only another names are an orphan (`daemon/src/data/roll.rs`, `store/strays.rs`). A file that no roll names stays, as a crash can leave one. A backup by 0.3.0 has no roll, so new files in a log of version 1 are marked in their salt, and an unmarked one that the roll lacks is an orphan too.

**Tests.** That script, `two_copies_of_a_log_that_share_no_number_are_told_apart` and the test after it. The first of those was expected to fail, and gave the store only the files' names. It now gives it the rolls too, and asks for both copies' records, in both orders.

**Rejected.** Descent in the files' names: the files between two that remain are deleted, so no chain can be followed. A list in the log itself would take a part of each census, which small stores can't spare. A list in a file of its own needs a block, which a full disk lacks.

**Cost.** A rename and a sync at each start. An old backup that is copied over a folder now has its delivered mail delivered again, as it would in an empty one. Apps show that once. A marked salt has 48 secret bits.

A backup by an earlier release has [a page of its own](old_backup_cuts_shared_file.md).
