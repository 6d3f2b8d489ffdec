# A restored sender was charged for a delivered video

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** Ana restored a backup that was older than her video. Ben got the video, and each of her texts was then refused for quota.

**Cause.** The node ignored a foreseen receipt while her app was attached, and the restored app could not release what it didn't know.

**Fix.** A foreseen receipt releases whatever the attached app has not claimed. A first try released everything after 5 s, but then no repair replaced a receipt that was damaged on its way to the app. Where the node has no foresight, a copy that another has taken is charged to nobody once her app has been attached for 30 s without claiming it.

**Test.** `a_video_that_its_senders_app_has_forgotten_frees_her_share_once_it_is_taken` in `crates/node/core/tests/node/mirrors/accounts.rs`, and the script of this name.

**Left.** With no foresight, that copy takes room and is repaired until it expires. Dropping it would be a guess.
