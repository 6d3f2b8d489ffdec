# A restore sent what had been waiting in the backup

With `waiting_photo_in_backup`.

Found by the testers `record` and `review` and `desk` and `leads`, models.

**How it showed.** A call that a desk had closed days before came to it again as new. A photo that had since been cancelled reached its recipient.

**Cause.** A restore withheld only drafts that had no envelope yet. Calls, replies and sealed messages that no node had saved were left to go by themselves.

**Fix.** All that shows as waiting is withheld, and goes only by **Send again**. A call that was shown in the backup is not sent again either, unless a desk puts it back.

**Test.** `a_call_or_a_reply_that_waited_in_a_backup_goes_only_if_asked` in `crates/resident/engine/tests/calls/restores.rs`. `so_is_one_that_was_sealed_and_that_no_node_had_saved` in the client's `restore.rs` replaces a test that pinned the bug.

**Cost.** A sealed message that had gone since the backup is now called withheld, where it used to turn to delivered. Sending it again shows it twice, as with any draft.

**Send again dropped a call's position,** as a model found by reading. It also gave the caller's name to a call that had none, if she had shared it since. The copy is now a call like the first.
It keeps a position for an hour only, as a desk would take an older one for the present. The test is `a_withheld_call_goes_again_as_nameless_as_it_was_and_with_its_position_while_that_is_recent`.
