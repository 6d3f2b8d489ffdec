# After an untold restore, a script's new text was Delivered and never shown

**Found by** the tester `second-look`, a model, in the fix of [forgotten_text_overtaken](forgotten_text_overtaken.md). No release has it.

**How it showed.** A script's counter, which it used as its `label`, went back with its disk. Its next text had a forgotten label and other words of the same length, and was taken for a copy.

**Cause.** A branch followed from the draft's id alone, so the two texts had one key and looked like one draft.

**Fix.** It follows from the body too.

**Tests.** `other_words_under_a_forgotten_id_are_a_new_message` in the client's `untold.rs`, and the script of this name.
