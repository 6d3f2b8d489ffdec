# A gap after an unblock was called discarded

**Found by** the tester `clients`, a model.

**How it showed.** Ben wrote nothing while he was blocked. Later a text of his overtook a photo, whose place said that it had been thrown away.

**Cause.** The history guessed: the first gap after any block was that block's.

**Fix.** The client knows which numbers it has discarded, and names their positions when a gap opens over them, or when a message for a gap is discarded. Every other gap is pending.

**Cost.** A message from a block that never comes at all is pending, and then missing.

**Tests.** `a_gap_is_called_discarded_only_where_a_message_was` in the client's `blocks.rs`, and `only_the_part_of_a_gap_that_a_block_took_is_discarded` in the engine's `gaps.rs`.
