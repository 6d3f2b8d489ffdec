# A short stay at another gateway cost the copy for repair

Found by the tester `review`, a model, and shown by `leads`, another.

**How it showed.** A phone was at a second gateway for 3 s, too short to upload its saved photo again. The origin dropped its copy, and when the recipient's home got a new card, the photo was gone.

**Cause.** The origin let go once a note said that the sender was elsewhere. A note shows a move, and not that any node has a copy.

**Fix.** An origin keeps its copy until it is released or expires. So that moves don't leave copies about for days, a `Release` is passed back over IP to the node that the sender came from, and on from there (`whereabouts/releases.rs`). It counts only for a copy that has already left, and only while the sender is elsewhere.
The old guess now only delays: by radio, a copy that seems settled waits four hours between repairs, unless a node on its way has failed.

**Considered.** Having the new node say that it has saved its own copy. Two such words can cross when a resident goes to and fro, and both nodes would then let go.

**Test.** `custody::a_copy_that_its_sender_has_forgotten_or_left_behind_is_still_repaired` and `custody::a_release_follows_its_senders_way_back_and_takes_no_other_copy` in `harbor-node`. They replace `a_copy_is_dropped_once_its_sender_no_longer_asks_for_it`, which required this bug and [the next](restored_sender_forgets.md).

**Cost.** Where no IP path joins the two gateways when the receipt comes, the first keeps its copy until it expires, and repairs it within repair's share. Links carry one more kind of gossip, which an older node counts as malformed and ignores.
