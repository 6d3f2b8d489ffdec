# A mirror kept a taken call to itself

Found by a tester, which is a model.

**How it showed.** After a desk flooded, its dispatchers got no taken call at a third gateway.

**Cause.** Only a call's stops followed its dispatchers, and a mirror became one only for an untaken call.

**Fix.** A mirror that has lost a call's gateway follows them too.

**Test.** `a_flooded_desk_gets_its_taken_call_at_any_gateway` in `crates/resident/engine/tests/calls/successors.rs`.
