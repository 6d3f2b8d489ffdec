# A call that was open at the upgrade couldn't be put back

Found by the tester `desks`, a model.

**How it showed.** A dispatcher took a call under 0.3.0, and put it back after the upgrade. No other desk got it while its caller's app was closed.

**Cause.** That release kept no sealed copy to pass on, and none can be made with the same id.

**Fix.** The desk sends every other dispatcher the call's words, name and place from its history, with its id and secret (`ToDispatcher::Retold`). They can mark it and reply as usual.

**Test.** `a_call_that_an_earlier_release_showed_can_be_put_back` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** Nodes can't steer such a letter, so it was new at all desks at once. [A sealed copy](upgraded_desk_strands_call.md) has since taken its place.
