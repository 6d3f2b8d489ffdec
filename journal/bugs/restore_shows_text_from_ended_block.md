# A restore showed a text that a block since the backup had discarded

**Found by** a tester, which is a model, on real processes. 0.5.0 has it too.

**How it showed.** Ana backed up and blocked Ben. He wrote, and her app discarded it. She unblocked him and restored the backup. His app sent the text again, and it was shown with no label.

**Cause.** The roster said only whether he was blocked now, and since when.

**Fix.** The roster has a piece for each contact with a recent block, which gives the blocks' times and the fingerprints of what they discarded. A restored app keeps those by the contact's key, beside its own, so they also hold for someone whom the backup lacks.

**Not chosen.** Leaving a piece at each discard. Someone who is blocked could then make her app write to her gateway and its mirror, and push her other pieces out.

**Cost.** The roster's version 3. Each such contact takes a piece of about 90 B, and 8 B for each discarded message, up to 256.

**Left.** What a block discarded on its last attachment, if the device was lost during the block, is only folded, should she lift the block before it comes again.

**Tests.** `a_block_that_began_and_ended_since_the_backup_still_holds_for_what_was_written_in_it`, `a_roster_of_each_version_opens`, and the script of this name.
