# A restored dispatcher was said to have a call that she lacked

Found by the tester `desks`, a model.

**How it showed.** A call was at two desks. The dispatcher who took it restored an earlier backup, and her queue was empty. The other desk and the caller read that she had it.

**Cause.** Another desk answered a restored dispatcher with the marks alone.

**Fix.** It also shares each open call that she has taken.

**Test.** `a_restored_dispatcher_gets_her_call_from_another_desk` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** None. One case is left: a taken call that no other dispatcher ever had is lost with its device, as its caller doesn't send a taken call again. Her next words are new, with the alarm. Repeating every taken call would mend it, at a cost in airtime that we have not measured.
