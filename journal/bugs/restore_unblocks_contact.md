# A restore unblocked a contact who was blocked after the backup

**Found by** a model that read the code, and reproduced by the test below.

**How it showed.** His next text was shown. A contact who had been unblocked since was blocked again.

**Cause.** The roster said who was blocked, but a restored app read that only for people whom its backup lacked.

**Fix.** Each block and unblock has a rising stamp, which the roster carries. The app repeats one whose stamp is above its own.

**Not chosen.** Believing the flag alone. A node that she left long ago would bring back a lifted block, and a block discards mail.

**Cost.** Once anyone in a piece of a roster has been blocked, each entry has a byte more, and theirs six.

**Left.** The roster must be in reach, and a block that no node heard of is lost with its device.

**Tests.** `a_block_or_an_unblock_since_the_backup_outlasts_the_restore` and `an_old_roster_brings_back_no_block_that_was_lifted`.
