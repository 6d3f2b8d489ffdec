# An older piece of a roster hid what was written after an unblock

**Found by** the model that had just written [the folding after a slow roster](restore_elsewhere_shows_blocked_mail.md), on reading it again.

**How it showed.** Ana blocked Ben and unblocked him after her backup. Her restored app got the word of the block first. What he had written since the unblock was folded, and what came between the two words was discarded for good.

**Cause.** A roster comes in pieces, and from up to two nodes. Only a block from the backup was treated as one that a later word may lift. The app also left its own roster before it had read the old one, so a second restore lacked the past blocks.

**Fix.** A block from a roster is in doubt too. A later unblock takes back the labels after it, and forgets what was discarded meanwhile. Blocks that are recalled go into the app's own roster at once.

**Tests.** `a_slow_roster_leaves_what_he_wrote_after_the_block_unfolded`, `what_an_old_rosters_block_discards_before_a_later_roster_lifts_it_is_shown_when_it_comes_again`, and the second restore in `a_block_that_began_and_ended_since_the_backup_still_holds_for_what_was_written_in_it`.

A tester, which is a model, found the folding too, on real processes. Its script is `lifted_block_folds_later_need`.
