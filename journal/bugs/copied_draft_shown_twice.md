# A draft that both lives of a copied app sent was shown twice

**Found by** the tester `restore`, a model, in the fix of [copy_from_last_run](copy_from_last_run.md). 0.3.0 has it too.

**How it showed.** Ana had two drafts when her folder was copied. She cancelled the first, and the second was delivered. The copy was put back unnoticed and sent both, and Ben was shown the second again.

**Cause.** He looked for a draft's print only where a restore was plain, as a salt of 3 bytes and a print of 4 would otherwise match by chance and swallow a new message. Here the draft had a number that he had not seen, and nothing spoke of a restore.

**Fix.** A draft that has waited or is from an earlier run, and so may be in a copy, has a salt of 7 bytes. Its recipient keeps 8 bytes of a hash of salt and words, and looks for those in every such message.

**Cost.** 4 more bytes on a draft that has waited a second, and on a replacement.

**Test.** `so_is_one_that_has_another_number_in_each_life` in the client's `restore.rs`, and the script of this name.

**A copy from the second before the sealing.** The first life seals such a draft with no long salt, so it was still shown twice. Both lives now give it the same [branch](forgotten_text_overtaken.md), and the recipient remembers
the branch and the length that each number has had. The test is `a_draft_that_was_copied_just_before_it_was_sealed_is_shown_once`, in `untold.rs`.

**Left.** That fails if the lives give the draft different numbers, or if the first life named no branch, as in an app's first run or under an alias. To match 23 bits at any number would now and then swallow a new message: with 900 fresh and
100 waiting texts of "ok", one conversation in a hundred. A long salt on every message would close it, for 7 more bytes on each. We judged that too dear for a repeat that needs a copy made within one second.
The test is `known_issue_a_draft_that_was_copied_just_before_it_was_sealed_is_shown_once_under_another_number`.
