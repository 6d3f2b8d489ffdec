# An app that was restored at another gateway discarded an unblocked contact's emergency

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0.

**How it showed.** The backup's block discarded his waiting mail, and the roster then lifted that block.

**Cause.** A roster that is mailed comes after the mail that was waiting.

**Fix.** Messages wait for 2 s at the first attachment after a restore. If the roster is slower, the app forgets what the lifted block has discarded since the restore, so that the sender's repair shows it.

**Cost.** Those 2 s, also for an emergency that is no call.

**Tests.** `what_a_lifted_block_discards_before_the_roster_comes_is_shown_when_it_comes_again`, and the script of this name.
