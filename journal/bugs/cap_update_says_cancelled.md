# An update that splits an area told one part that the old warning was cancelled

Found by the tester `sirens`, a model. It came with [giving each area its own words](cap_zones_get_each_others_text.md), whose bug was worse.

**How it showed.** An Update had a block for each shore, and told both to leave. The south read its new warning, and beside it the old one as cancelled. An Update that joined two areas did the same.

**Cause.** Only one part can keep the old thread. An app couldn't tell being moved to another thread from being dropped.

**Fix.** A revision names its *sequels*: for the nodes that it no longer warns, the thread in which their warning goes on. A reader keeps the old warning in force until that comes, and the sequel then replaces it as an update would,
so they also hear if it has ended since. Each later revision repeats the sequels, for whoever missed the first.

**What was rejected.** Having the new thread name those that it replaces. The two alerts may come in either order, and minutes apart by radio, so a reader would still be told "cancelled" in between.
Hiding a cancellation that comes with another alert of the same key would hide real ones.

**Tests.** `updates_that_split_and_join_an_area_tell_nobody_of_a_cancellation_in_either_order` in the engine's `cap_incidents.rs`, `a_warning_that_goes_on_in_another_thread_holds_until_that_comes_and_is_never_called_cancelled`
and the two after it in the client's `alert_threads.rs`, and the script.

**Cost.** Version 2 of an alert, which only one with a sequel, [a doubted date](issuer_and_gateway_slow.md) or [a source](restored_alerter_update_leaves_warning.md) has, and about 20 bytes a sequel. An alert whose words leave no room in its 8,000 bytes goes without them.
Where an office sends one file for each shore, the first still ends the other shore's warning, as CAP says, until the second is issued.
