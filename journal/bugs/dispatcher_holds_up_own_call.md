# A dispatcher held up her own call

Found by a tester, which is a model.

**How it showed.** Her touches kept it at a desk with nobody else.

**Cause.** Her app put it back only if a node handed it the word.

**Fix.** It does so however the word comes.

**Test.** `a_dispatcher_who_calls_does_not_hold_her_call_up` in `crates/resident/engine/tests/calls/successors.rs`.
