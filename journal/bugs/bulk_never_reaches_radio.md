# Bulk never passed to the radio of a gateway that was over 55% full

**Found by** fault seed 54005077, as a message that could have arrived and was never shown. A model traced it. **It is fixed while the store has room for a text.**

**How it showed.** A bulk message of 1,219 bytes stayed at its keeper for the whole calm of 71 hours. No copy was lost, but it would have expired there.

**Cause.** The keeper's only way on was a link to a gateway with a modem. A visitor had submitted 13 texts there and moved on by radio, which carries no release. Their copies kept the store 65% full until they expired, minutes before the bulk would.
Past 55% a store took bulk only if it could leave at once, which nothing can by radio. [Texts had the same fault](text_waits_for_full_twin.md), and its fix left bulk out. Mail for absent residents does it too, with no fault at all.

**Fix.** One bulk bundle at a time may wait for a working radio in the texts' part of the store, also at the keeper that sends it on. A file must be at most 1% of the store, which is 160 KiB of 16 MiB.
It is not counted as the one file that passes a crowded store, so files for links don't wait behind it.

**Rejected.** To drop the visitor's copies is to discard on a guess. One bundle for each mailbox, as texts have, would let bulk fill the texts' part for days while the next node refuses it.

**Cost.** Texts may lose the room of that one bundle. Which one it is is not stored, so each restart may let in one more, up to the texts' limit.

**Left.** Bulk for the radio still waits at a store that has no room for a text, if it is a larger file, and behind a bundle that the next node refuses. It yields there by design, and its sender is told if it expires.
A larger file would take too much from texts for too long. The test is `known_issue_a_file_of_over_a_hundredth_of_such_a_store_passes_to_its_radio`.

**Tests.** `bulk_passes_to_the_radio_of_a_store_that_is_two_thirds_full` showed none of three before the fix. The trial is saved in `tests/stranded`, and now settles in 72 minutes.
