# Files that were only to pass shut a small node to texts

**Found by** the tester `ledger`, a model. `passing_photo_refuses_texts` is the same bug.

**How it showed.** A relay of 16 MiB held one video for somebody absent, and let in a second that "could leave at once". It could not, and at 83% full the relay passed no text or receipt.
A gateway did the same with a video for a phone that had just fallen silent.

**Cause.** That a file can leave is a guess, and one that stayed counted against everybody's texts.

**Fix.** What files take beyond 62%, or the file that was let in to pass, does not count against texts and receipts. Such a file must leave 6% of the quota free, of which texts get 2% and receipts 3%.

**Rejected.** Holding a passing file to the limit of texts. A store that is half full of waiting mail would then shut large files out for days.

**Tests.** Both scripts, and `files_that_were_to_pass_and_have_stayed_leave_room_for_texts_also_after_a_restart` in `harbor-node`.

**Cost.** While such a file stays, emergencies may have only 3% of the quota to themselves. A restart forgets which file it was, and then only the rule of 62% holds.
