# A draft that both lives of a copied app sent was shown twice

**Found by** the tester `restore`, a model, in the fix of [copy_from_last_run](copy_from_last_run.md). 0.3.0 has it too.

**How it showed.** Ana had two drafts when her folder was copied. She cancelled the first, and the second was delivered. The copy was put back unnoticed and sent both, and Ben was shown the second again.

**Cause.** He looked for a draft's print only where a restore was plain, as a salt of 3 bytes and a print of 4 would otherwise match by chance and swallow a new message. Here the draft had a number that he had not seen, and nothing spoke of a restore.

**Fix.** A draft that has waited or is from an earlier run, and so may be in a copy, has a salt of 7 bytes. Its recipient keeps 8 bytes of a hash of salt and words, and looks for those in every such message.

**Cost.** 4 more bytes on a draft that has waited a second, and on a replacement. A copy that is made in the second between the writing of a text and its sealing can still bring it twice.

**Test.** `so_is_one_that_has_another_number_in_each_life` in the client's `restore.rs`, and the script of this name.
