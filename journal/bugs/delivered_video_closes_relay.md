# A delivered video stayed on a relay, and shut out the next

Found by the tester `tally`, a model.

**How it showed.** Ben's gateway had no room for Ana's video, so it was shown to him unstored, and she saw "Delivered". The relay before it, of 16 MiB, kept the video, and had no room for her next one, which was for an empty gateway.

**Cause.** A node forgot an app's answer to what it had shown without custody. So it refused each later offer too, and only the origin hears of a receipt.

**Fix.** The node remembers those answers for files, by the whole id, for an hour (`apps/previews.rs`). It answers the next offer as kept if a stored copy would have been let go: every claimant of the mailbox has answered, one has taken it, and this node is their home, or the file was sent here for them while that home is in service. An heir, which would set the file aside, still refuses it. The answers end one copy only, so a repair is shown again and earns a new receipt.

**Tests.** `a_relay_lets_go_of_a_photo_that_was_taken_at_a_full_gateway` and `a_relay_keeps_a_photo_that_its_owner_has_not_taken_at_a_full_gateway` in `node/core/tests/node/full_targets.rs`, and the script of this name.

**Cost.** The file crosses the last hop once more to get that answer. The node keeps 256 answers, in memory: after a restart the file is shown again. A text that is shown unstored still waits on the relay for room.
