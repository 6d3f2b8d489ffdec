# Those whom an update left out were never told

Found by the tester `desk`, a model.

**How it showed.** An alert for two towns was updated to one, and then cancelled. In the other town it turned to "Not for your area", with no word.

**Cause.** Whether to tell a resident depended only on the latest version's area.

**Fix.** An app keeps the last warning that was for its resident, and shows that as cancelled, once. An update that expired on its way is likewise told to those who had the alert.

**Test.** `one_who_is_dropped_from_the_area_is_told_once_that_it_is_over` and `an_update_that_expired_on_its_way_is_told_to_one_who_had_the_alert` in the client's `alert_threads.rs`.
