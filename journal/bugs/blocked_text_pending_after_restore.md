# A text that a block took was said to be on its way after its sender's restore

**Found by** the tester `steward`, a model. 0.3.0 has it too.

**How it showed.** Ben's block threw a text of Ana's away. She restored a backup and wrote again. The text rightly stayed away, but a second line said that it was pending.

**Cause.** It was sealed anew, and discarded by its earlier place. Its new number was not remembered as the block's, so the next message opened an ordinary gap there.

**Fix.** The new number joins that block's runs, whether its gap opens before or after.

**Cost.** Such a text has two lines that say `discarded`, one for each number.

**Tests.** `what_a_block_took_leaves_no_pending_gap_when_it_is_sealed_anew` in the client's `blocks.rs`, and the script of this name.
