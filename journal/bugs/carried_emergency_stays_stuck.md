# An emergency that a stick had delivered was listed as stuck

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** Its sender saw "delivered", and the next node still said that it could not leave.

**Cause.** That node held it as the far home's heir, and a release freed only the origin's copy.

**Fix.** If a released message's home is out of reach or failing, its origin sends word by IP along the way that it took. Each node there drops a copy that it can't bring home. Calls are left alone.

**Test.** `a_release_reaches_the_heir_that_holds_a_copy_for_a_home_out_of_reach` in `crates/node/core/tests/node/mirrors/accounts.rs`, and the script of this name.

**Left.** The word goes once, and never by radio. A holder that misses it keeps its copy, as before.
