# A photo stayed on a slow backup link after the fiber was back

**Found by** the tester `ledger`, a model.

**How it showed.** While a relay restarted, a photo of 4 MB took a link of 64 kbit/s. It stayed there for over eight minutes, and a later one passed it by fiber.

**Cause.** A change of routes took back only what was on the air. It would not have helped to take back more, as the link went on sending a void ticket (`cancelled_file_holds_slow_link`).

**Tried, and undone.** A change of routes also took back a bundle that needed 30 s or more on its link, if another way was eight times as quick. That way could be a full relay, and the photo then [never came](photo_recalled_to_full_relay.md), which is worse than late. The router would have to know that the quick way has room.

**Tests.** `known_issue_a_photo_leaves_a_slow_link_when_the_fiber_is_back` in `node/core/tests/node/large_files.rs`, and the script of this name. Both are expected to fail.
