# A card that never stored a removal let a modem pass its duty

**Found by** the model that fixed [`read_only_card_doubles_duty`](read_only_card_doubles_duty.md), as what that left.

**How it showed,** by reading. After a failed write the node removed its record of duty, and spent freely from memory. The kernel accepted the removal and the card never took it, so the next start believed the old record.

**Cause.** The removal was not synced.

**Fix.** It counts only once its folder is synced, also when the file seems gone already. Until then the modem keeps to 5% of its allowance.

**Test.** `a_removal_that_the_card_does_not_store_leaves_the_older_record_stale` in `modems/driver/src/recorder.rs`.

**Left.** A card that also reports the sync as done can't be told from a sound one. That is the same as an image that is put back.
