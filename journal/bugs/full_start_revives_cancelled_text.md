# A second folder that opened late handed back released mail

**Found by** a tester, which is a model, on real processes. It is also `full_start_revives_delivered_photos`.

**How it showed.** A node with no links started on a full disk. Once releases had freed that, its second folder opened and handed back delivered photos, and a cancelled text was shown.

**Cause.** A release was written down only for a node that might be an unmet mirror. A second folder says nothing until it opens, so none was thought of. And a release that the store refused was forgotten.

**Fix.** The release of a message from before the start is written down until the second folder has been open for a minute. It is kept in memory while the disk fails or has no room.

**A second cause.** On disk a bundle's time is rounded up to a millisecond, and the clock's reading down. So the last text before a stop, if it was handed in at age 0, could seem 1 ms later than the next start. The comparison allows for that.

**Tests.** `a_second_folder_that_opens_late_hands_back_only_what_was_not_released`, `the_last_text_before_a_restart_stays_released_although_its_time_was_rounded_up`, and both scripts.

**Cost.** A node that has no second folder writes about 30 bytes for each such release, within the 1% of the store that releases may take.
