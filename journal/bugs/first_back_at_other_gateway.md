# A dispatcher did not get a call that their gateway held

Found by the tester `calls`, a model.

**How it showed.** With all desks dark, a call went on from Tom's gateway to Maria's. His died, he came back at hers, and it never gave him the call.

**Cause.** A call is never sent to a dispatcher twice, so that it can't circle.

**Fix.** A node gives each stranded call once to each dispatcher who is attached there away from home, tried or not.

**Test.** `the_first_dispatcher_back_has_it_at_any_gateway_that_holds_it` in `crates/resident/engine/tests/calls/shifts.rs`.

**Cost.** It waits for the node's next look at the call, up to a minute.
