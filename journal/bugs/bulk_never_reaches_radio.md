# Bulk never passed to the radio of a gateway that was over 55% full

**Found by** fault seed 54005077, as a message that could have arrived and was never shown. A model traced it. **It is fixed.**

**How it showed.** A bulk message of 1,219 bytes stayed at its keeper for the whole calm of 71 hours. No copy was lost, but it would have expired there.

**Cause.** The keeper's only way on was a link to a gateway with a modem. A visitor had submitted 13 texts there and moved on by radio, which carries no release. Their copies kept the store 65% full until they expired, minutes before the bulk would.
Past 55% a store took bulk only if it could leave at once, which nothing can by radio. [Texts had the same fault](text_waits_for_full_twin.md), and its fix left bulk out. Mail for absent residents does it too, with no fault at all.

**First fix.** One bulk bundle at a time could wait for a working radio in the texts' part of the store, also at the keeper that sends it on. A file had to be at most 1% of the store, which is 160 KiB of 16 MiB.
It is not counted as the one file that passes a crowded store, so files for links don't wait behind it.

**Rejected.** To drop the visitor's copies is to discard on a guess. One bundle for each mailbox, as texts have, would let bulk fill the texts' part for days while the next node refuses it.

**What that left.** Bulk still waited until it expired if the store had no room for a text, if it was a larger file, or behind a bundle that the next node refused. Seed 92000610 met the first of those, and so did 54005077 with other dice.

**Second fix.** Texts and receipts stop at 83% of a store, and its files can hold about 88% before the emergencies' reserve. Bulk for the radio now has those 5%, and counts against no other mail. Each mailbox has one bundle there, so one that is refused holds up no other's.
A larger bundle does take room from texts. One at a time is let in once it has waited a 64th of its life, if it leaves 6% of the store free.

**Cost.** A flood of emergencies has up to 5% less room. Which bundles are there is not stored, so after a restart they count as other mail does.

**What that left.** A store that was over 82% full, or couldn't hold the file at all, still refused it. Such a file now [passes through memory](own_videos_block_each_other.md).

**Tests.** `bulk_passes_to_the_radio_of_a_store_that_is_two_thirds_full` showed none of three before the fix. The trial is saved in `tests/stranded`, and now settles in 72 minutes.
