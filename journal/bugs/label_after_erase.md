# A repeated label was a second message once the first was erased

**Found by** the tester `clients`, a model.

**How it showed.** A script repeated a send with the same label after the resident had deleted the message, and the recipient saw it twice.

**Cause.** The label was kept only in the message's row. Erasing empties that, and clearing removes it.

**Fix.** Triggers move the label of any such row to a table of its own, which backups hold too. A repeated send, call or reply answers with a vacant line. The label can't stay in the row, where a late receipt would bring the line back.

**Test.** `a_label_is_one_message_also_after_an_erasure_and_a_restore`, in `crates/resident/desktop/tests/app/marks.rs`.

**Cost.** Version 6 of the app's database, and two numbers for each erased message of one's own. They name no contact and no time. Labels that an earlier release erased are gone.
