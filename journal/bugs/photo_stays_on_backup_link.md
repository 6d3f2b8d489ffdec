# A photo stayed on a slow backup link after the fiber was back

**Found by** the tester `ledger`, a model.

**How it showed.** While a relay restarted, a photo of 4 MB took a link of 64 kbit/s. It stayed there for over eight minutes, and a later one passed it by fiber.

**Cause.** A change of routes took back only what was on the air. It would not have helped to take back more, as the link went on sending a void ticket (`cancelled_file_holds_slow_link`).

**Fix.** A change of routes also takes back a bundle that needs 30 s or more on its link, if another way, with no radio, is eight times as quick.

**Tests.** `a_photo_leaves_a_slow_link_when_the_fiber_is_back` in `node/core/tests/node/large_files.rs`, and the script of this name.

**Cost.** The node doesn't know how much has crossed, so a file that was nearly over may arrive later, by up to an eighth of its time on the slow link.
