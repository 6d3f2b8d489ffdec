# A cancellation with no area ended the other shore's warning

Found by the tester `pocket`, a model.

**How it showed.** A warning was split into an Update for each shore. A Cancel with no `info` referred to the north's, and ended the south's too.

**Cause.** A message with no area was taken to speak of every place in its incident.

**Fix.** Such a Cancel ends what it refers to, and what has taken the place of the last message of each line that it refers to. So one that names only the first warning still ends both shores, and one that names the first and the north's doesn't.

**Tests.** `a_cancellation_with_no_area_ends_the_line_that_it_refers_to_and_no_other` in `engine/cap/history.rs`, and the script.

**Cost.** If it refers to a later message that this app never read, an update that it doesn't name stays in force, as that may be another shore's.

**Still open.** `known_issue_a_cancellation_with_no_area_ends_a_line_whose_last_file_was_missed` shows what is left.
