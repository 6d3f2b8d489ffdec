# A new text was discarded if its sender's clock was put right before they answered

**Found by** the tester `restore`, a model, in the fix of [blocked_text_held_up](blocked_text_held_up.md).

**How it showed.** After an unblock, Ben wrote on a laptop that was five minutes slow, as was his gateway. Both were put right as they restarted. His answer then vouched for the old date, and Ana's app threw the text away.

**Cause.** An app vouched for its dates unless it had seen its clock set, which it can't across a restart of its gateway.

**Fix.** It vouches only if no time since the writing was counted on wall clocks alone.

**Cost.** A true power cut [gives the same readings](clocks_slow_together.md), so a text from a block is shown after one. Only one of the two can be right, and showing a message beats losing one.

**Tests.** `a_sender_whose_clock_may_have_been_put_right_unseen_vouches_for_no_date` in the client's `blocks.rs`, and the script of this name.
