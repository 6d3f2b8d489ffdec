# A closed call came to the next desk as new

Found by the tester `calls`, a model.

**How it showed.** The caller closed the app at Saved. When the dispatcher who had closed the call went off shift, the next desk got it as new.

**Cause.** The caller's node repeats a call until the caller has an answer, and other desks heard only of calls that had spread.

**Fix.** A mark that its caller has not acknowledged in 15 s goes to all desks, so they know the call as closed if it comes.

**Test.** `a_closed_one_is_not_new_at_the_next_desk_when_its_callers_node_repeats_it` in `crates/resident/engine/tests/calls/shifts.rs`.

**Cost.** A letter to each other dispatcher, in the lane of texts. If every app at the desk stops within those 15 s, the next desk has the call as new until one is back.
