# A stick carried no marks or replies

Found by a tester, which is a model.

**How it showed.** Two dispatchers had taken one call, and neither found out.

**Cause.** The same as [stick_leaves_untaken_call](stick_leaves_untaken_call.md).

**Fix.** An export has each current call that is shared with a gateway out of reach.

**Test.** `a_stick_carries_an_untaken_call_and_then_its_marks_and_replies` in `crates/resident/engine/tests/calls/sticks.rs`.
