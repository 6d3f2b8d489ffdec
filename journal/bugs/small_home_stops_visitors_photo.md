# A visitor got no photo that was too large for his home

**Found by** the tester `ledger`, a model.

**How it showed.** Ben stayed at Ana's gateway of 64 MiB, and his home had 4 MiB. Her photo of 5 MB was saved, and his home refused it again and again while he was attached to the node that held it. At that home itself he was shown it only if his app was attached just as a neighbour tried.

**Cause.** Admission judged the way to where he was, and the bundle went to his keeper. Routes knew the size of each relay's store, and nothing looked at the target's.

**Fix.** A file that is over 85% of its target's store goes straight to where a claimant is, as the keeper would have sent it (`avoid_small_store`). Residents who share a mailbox have it in turns, which change with each repair and every 10 minutes. Admission refuses a file as too large if it is larger than the whole store at each claimant's place, and names a size that passes.

**Tests.** `a_visitor_gets_a_photo_that_is_too_large_for_his_home`, `twins_who_are_away_from_a_small_home_each_get_their_photo` and `a_file_that_a_gateway_could_never_hold_is_refused_with_a_size_that_goes` in `node/core/tests/node/large_files.rs`, and the script of this name.

**Rejected.** A spare copy, which needs twice the room where the visitor is at the sender's gateway. The home's heir as keeper, which would hold the file for good from a resident who has gone home. Refusing from 85% on, as `photos_that_can_never_fit_do_not_keep_smaller_ones_from_trying` showed that an empty store takes a little more.

**Cost.** A resident of such a store whose app is always attached used to be shown the file unsaved. Its sender is now told the size that would go. A file of between 55% and all of the recipient's gateway is still admitted, and reaches them only if they are attached when a neighbour tries, which it does every 15 s or so.

**A second fix.** A photo of 4.10 MB for a gateway of 4.19 MB was still admitted, though no fix can make that gateway hold it. It expired unless its recipient was attached while the node before was up. Admission now refuses what is over bulk's 55% of that store, and names a size that can wait there (`a_file_that_is_admitted_for_a_small_gateway_waits_there_for_its_recipient`).
We had rejected that, as it refuses files that used to arrive within seconds whenever the recipient was attached. But the sender's node can't know whether they will be, and a refusal is told at once. Only stores under 15 MiB are affected.
