# Delivered photos filled a neighbour's store

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** Nine photos left an island by stick. A neighbour kept all 9 MB, and refused its own resident's photo.

**Cause.** It is [the carried emergency's](carried_emergency_stays_stuck.md).

**Fix.** It is the same.

**Test.** `a_release_reaches_the_heir_that_holds_a_copy_for_a_home_out_of_reach` in `crates/node/core/tests/node/mirrors/accounts.rs`, and the script of this name.
