# An app stayed on a gateway that could save nothing

**Found by** the tester `core`, a model.

**How it showed.** A home gateway's card was read-only, and a sound gateway was in reach. The app stayed, its text waited, and it said "messages arrive in seconds".

**Cause.** The app judged a gateway only by what that reaches, and the node had no way to tell of its disk.

**Fix.** An app asks about its own gateway every 2 s, and a failing one now answers so. The app says it, and after 10 s looks for another. It tries a failing home again every 10 minutes.
A failing gateway that reaches the region still beats a sound one that is cut off, as it carries emergencies.

**Tests.** `an_app_is_told_for_as_long_as_its_gateway_can_save_nothing` in `node/core/tests/node/failing_disks.rs`, `a_home_that_can_save_nothing_is_left_and_only_now_and_then_tried_again` in the engine's dialler, and the script of this name.

**Cost.** One more packet on the app's link.
