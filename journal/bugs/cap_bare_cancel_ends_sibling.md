# A cancellation with no area ended the other shore's warning

Found by the tester `pocket`, a model.

**How it showed.** A warning was split into an Update for each shore. A Cancel with no `info` referred to the north's, and ended the south's too.

**Cause.** A message with no area was taken to speak of every place in its incident.

**Fix.** Such a Cancel ends what it refers to, and what has taken the place of the last message of each line that it refers to. So one that names only the first warning still ends both shores, and one that names the first and the north's doesn't.

**Tests.** `a_cancellation_with_no_area_ends_the_line_that_it_refers_to_and_no_other` in `alert/src/incident.rs`, and the script.

**Cost.** If it refers to a later message that this app never read, an update that it doesn't name stays in force, as that may be another shore's.

**Still open, with no fix.** Say that 2 updates 1, and a Cancel names 1 and 3. If 3 replaced 2, the warning has ended everywhere. If 3 was the north's own update of 1, the south must keep 2. The app has the same bytes in both cases, so any rule is wrong in one.
It keeps the warning, and now says that it needs the missing file, which settles it. `only_the_missed_file_says_what_a_cancellation_with_no_area_ends_so_it_is_asked_for` plays both cases, and
`known_issue_a_cancellation_with_no_area_ends_a_line_whose_last_file_was_missed` shows the first without that file.
