# A restored app's own roster discarded a text for good

**Found by** a tester, which is a model, on real processes. [The roster's past blocks](restore_shows_text_from_ended_block.md) had brought it.

**How it showed.** A block from the backup discarded Ben's text before a slow roster lifted it. If the app attached once before that and once after, his repair was discarded too.

**Cause.** The app put that text's fingerprint in its own roster, and got it back after it had forgotten the discard.

**Fix.** What a block from a backup or a roster has discarded stays out of the roster while that block lasts.

**Tests.** `her_own_roster_keeps_nothing_away_that_a_lifted_block_discarded`, and the script of this name.
