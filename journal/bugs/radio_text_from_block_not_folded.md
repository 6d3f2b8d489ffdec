# A radio text from a block was shown as new

**Found by** a tester, which is a model. It had lain on its reader's gateway while that was off and the block was lifted.

**Cause.** By radio a date is a slot of 20 minutes. The text's age, which missed the outage, placed it in that slot after the block.

**Fix.** If a text is as old as its gateway's run, it is labelled when any of its slot is in the block. Doing that for every radio text would fold those of the 20 minutes after each unblock. An outage of a relay is still unseen, and has a `known_issue_` test.

**Test.** The script of this name. See also `a_radio_text_from_a_block_that_lay_on_the_readers_gateway_while_it_was_off_is_labelled`.
