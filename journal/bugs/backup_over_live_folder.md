# A backup that was copied over a folder destroyed newer mail

**Found by** a tester, a model, as a lead. The script of this name showed it in two ways.

**How it showed.** A text that was saved after a backup was gone once that was copied back. And where the node had begun afresh meanwhile, the copy brought two logs together, and texts of one were lost.

**Cause.** A start went on appending to the last file, which the backup's shorter copy then replaced. And nothing told one log from another, so each one's records and removals fell on the other's keys.

**Fix.** A start begins a new file, so a backup holds only files that never change again. A new log has a random name in each file's name, which is version 2. The largest log in a folder is the store's, and any other
becomes an orphan, whose mail is taken in (`store/strays.rs`). Where two files have one number, two copies of a log have each gone on. Each file from there on is read alone, which can only bring back delivered mail.

**Tests.** The script, `node/store/tests/store/backups.rs`, and `the_mail_of_a_backup_that_is_copied_in_beside_a_newer_log_is_taken_in`.

**Cost.** A file for each start that writes. An earlier release can't open a store that this one began.

**Still open.** Two copies of one log that have both run, and have no number in common any more, still look like one. So do two logs of version 1. `known_issue_two_copies_of_a_log_that_share_no_number_are_told_apart` shows it.
A name can't tell them apart, as both inherit it. A list of the log's files that is renamed at each start could, and was not built.
