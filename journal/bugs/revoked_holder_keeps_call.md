# A revoked dispatcher's call was filed at the next desk as taken by nobody

Found by the tester `desks`, a model.

**How it showed.** A desk had heard that a call was taken, but did not have it. When its holder was revoked and the caller sent it again, it was filed as taken, with no alarm.

**Cause.** A call was put back only at the moment of the new plan, and only where it was shown by then.

**Fix.** A take counts only while the plan lists its dispatcher, wherever marks are read (`Marks::mark_among`). By reading, that also covers two holders revoked in two plans, a restored desk, and a call that the last release showed. We chose it over writing a new mark whenever such a take is met, which would erase the take of a dispatcher whom only a newer plan lists.

**Test.** `a_take_that_a_desk_heard_of_before_the_call_falls_with_its_dispatcher` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** An app whose plan is too old to list the holder reads the call as not taken until it has the new plan.
