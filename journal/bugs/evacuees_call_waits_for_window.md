# A call waited for a daily link beside a staffed desk

Found by the tester `calls`, a model.

**How it showed.** A caller came ashore, and her app handed her call in again. It waited 20 h for the link to the island's desk.

**Cause.** Only a fresh emergency counted as stuck, and a window counted as a route.

**Fix.** Any call that has not left in 20 s goes on if a dispatcher is attached to this node, or if its way would take over 15 minutes.

**Test.** `one_that_is_handed_in_again_does_not_wait_for_a_window` in `crates/resident/engine/tests/calls/shifts.rs`.
