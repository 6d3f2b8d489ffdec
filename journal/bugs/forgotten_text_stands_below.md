# A text that its sender's backup lacked stood below those after the restore

**Found by** a model that listed the promises, and by fault seeds 32, 48 and 351 with `--with restores`. **It is fixed where the app knows of its restore.**

**Cause.** Nobody held its place: its sender had forgotten it, and its recipient had yet to hear of it. A line for "perhaps some" would be a gap after every restore.

**Fix.** The place is held, and nothing shows it. At the first new message of a series, the *seam*, the history leaves 1,024 ids free. A message of an earlier series that comes later, and any gap that it opens, is moved there in the commit that adds it.
Positions still only rise, so the client just says which of them belong above which seam.

**Cost.** A record for each contact who has been restored. The late text appears above the end, as one that fills a gap does, and is unread like that.

**Tests.** `a_text_from_before_a_restore_stands_above_those_after_it` in the client's `series.rs`, and `what_a_restored_contact_had_forgotten_stands_above_their_new_lines` in the engine's `gaps.rs`.

**Left.** After an untold restore both lives write in one series, so there is no seam. The three seeds are of that kind: the new text takes number 1, and the forgotten ones keep 2 and 3. Their recipient was restored too, so
it never saw number 1 twice, and gave no notice. Only the times of writing tell the lives apart. They rest on clocks, and by radio are good to 20 minutes, so sorting by them would misplace texts that are in order today. A new series at
each start would give a seam, for 85 bytes on each message until a receipt. The test is `known_issue_a_text_from_before_an_untold_restore_stands_above_those_after_it`.

Seed 48 was traced again before 0.4.0, and is still this. Shrunk, it is saved as `known_issue_texts_keep_their_order_in_a_trial_with_two_untold_restores`. The forgotten text has number 3, and the new one number 1, a second later.
The recipient's first life said so, and its second has only those two. A notice that went by their dates would be false whenever a sender's clock steps back by a second.
