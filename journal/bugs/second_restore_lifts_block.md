# A restore lifted the block of someone whom the backup lacked

With `restored_post_goes_to_blocked_member`.

**Found by** a tester, which is a model, on real processes.

**How it showed.** Ana blocked Eve, whom she had first met after her backup. Once restored, she sent Eve a copy of a post to their group, and read Eve's. If she restored that backup twice, Eve was not blocked at all.

**Cause.** Such a block was only a note beside the conversations, which one way of meeting Eve looked at. The restored app's own roster then took the place of the one that had it. That also erased everyone else whom the backup lacked, so their mail waited for a handshake after a second restore.

**Fix.** Anyone whom the roster says was ever blocked gets a conversation at once, with that block and its date. The entries of the others are left with the node again.

**Tests.** Both scripts, `one_whom_the_backup_lacks_is_read_or_kept_away_however_often_it_is_restored` and `a_block_of_a_member_whom_the_backup_lacks_holds_in_the_group`.

**Cost.** A restored app lists such a person, with no name and no messages.
