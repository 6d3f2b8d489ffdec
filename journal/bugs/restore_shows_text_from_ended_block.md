# A restore shows, unfolded, a text that a block since the backup had discarded

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class.** WRONG.
- **Trigger.** A block begins and ends after the backup, and she restores within the text's lifetime. It needs no fault, and the roster is at her own gateway.
- **Steps.** Ana backs up and blocks Ben. He writes, and her app discards it. She unblocks him, restores the backup, and writes to him. His app is open.
- **Effect.** His text is `received`, with `folded` null and `may_be_from_block` false.
- **Cause, from reading.** The roster has only `is_blocked` and the latest stamp. In `recall_block` (`crates/resident/client/src/client/roster.rs`), a newer stamp for a contact who is unblocked in both backup and roster proves a block between, but no span goes into `Table::Blocks`. `backdate_unblock` runs only if the backup had him blocked. A span that ends at the stamp would at least fold the text.
- **Repeats.** 2 of 2 on 64e6d6f5. The control passed once.
- **Older programs.** 867559bb and 0.5.0 both show it, so it is no regression.

**It is open,** and no fix has been tried. Its script is expected to fail.
