# A slow upload cost the copy for repair

Found by the tester `ledger`, a model.

**How it showed.** The sender of a saved 8 MB photo opened her app again at 600 kbit/s, and closed it before the photo had gone up anew. Her gateway deleted its copy, and the photo was lost with the next node's card.

**Cause.** A copy that an attached app had not submitted again within 30 s counted as released.

**Fix.** [Silence releases nothing](restored_sender_forgets.md).

**Test.** `custody::a_copy_that_its_sender_has_forgotten_or_left_behind_is_still_repaired` in `harbor-node`, and the script of this name.

**Cost.** None of its own.
