# A gateway's copy for repair kept that very photo from passing it

**Found by** the tester `ledger`, a model.

**How it showed.** Ana's gateway lay between Ben's home and his shelter. Her photo took 48% of its store. It went to his home, and was refused for good on its way back.

**Cause.** Only copies with one target merge, so it needed room twice, and every repair went to the home again.

**Fix.** The gateway still refuses it, and sends its own copy on that course (`send_kept_copy`).

**Rejected.** Acknowledging it. The record would have to be rewritten first, for which there is no room either.

**Tests.** The script, and `a_photo_passes_its_origin_again_although_that_has_room_for_it_only_once` in `node/core/tests/node/full_targets.rs`.

**Cost.** The home goes on offering its copy until the receipt has come, and that is then delivered too, which apps don't show.
