# A stick left an untaken call behind

Found by a tester, which is a model.

**How it showed.** An unattended desk had shown it, and the staffed one beyond the cut never got it.

**Cause.** An export took only bundles, and a shown call is none.

**Fix.** An export opens such a call to the desks that the stick leads to, and carries it whole as a note. Its keeper stays, as a stick may be lost.

**Test.** `a_stick_carries_an_untaken_call_and_then_its_marks_and_replies` in `crates/resident/engine/tests/calls/sticks.rs`.
