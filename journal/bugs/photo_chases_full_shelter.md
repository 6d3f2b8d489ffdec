# A photo waited for a full node while its recipient was elsewhere

**Found by** the tester `ledger`, a model. `full_home_stops_visitors_photo` is the same bug. So is `two_copies_refuse_each_other`, where a disk had no room to rewrite a duplicate, which 85cb530 did not ask of it.

**How it showed.** With no fault, Ana's photo was offered again and again to a shelter that Ben had left, or to his home while he stayed at her gateway. That node held a video for somebody absent. Ben was attached to the node that had the photo.

**Cause.** Mail left its course for a cut, a window, a failing disk or a store that was too small when empty, and never for a refusal. Repair didn't begin, as the first copy had not left.

**Fix.** Once a destination's mail has been refused for 5 s, a keeper takes it back from a shelter that all its claimants have left. Any other node sends a spare to each claimant whom IP reaches elsewhere, once and again at each arrival,
and shows it unsaved to one who is attached if a spare has no room (`whereabouts/detours.rs`).

**Rejected.** Sending the bundle itself to the claimant, who may be a twin of its owner. Letting any node send it back to the keeper: one with an old note would pass it to and fro.

**Tests.** The three scripts, and `node/core/tests/node/full_targets.rs`.

**Cost.** A spare takes as much room again while it passes. Away from its origin, the first copy waits until its target has room, and is then delivered a second time, which apps don't show.
A node that has no room for a spare serves only its own apps, and the mail otherwise waits as before.
