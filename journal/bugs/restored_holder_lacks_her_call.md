# A restored dispatcher was said to have a call that she lacked

Found by the tester `desks`, a model.

**How it showed.** A call was at two desks. The dispatcher who took it restored an earlier backup, and her queue was empty. The other desk and the caller read that she had it.

**Cause.** Another desk answered a restored dispatcher with the marks alone.

**Fix.** It also shares each open call that she has taken.

**Test.** `a_restored_dispatcher_gets_her_call_from_another_desk` in `crates/resident/engine/tests/calls/handovers.rs`.

**A second fix.** A taken call that no other dispatcher ever had was still lost with its device. Repeating every taken call would have cost air. Now [her gateway keeps it](colleagues_stop_together.md), with a letter to herself that has the call and its marks. It mails that when her app no longer lists the call or has moved, and sends the call to the nearest desk if she is revoked. The tests are `a_restored_dispatcher_gets_back_a_call_that_only_she_had` and the two after it, in `crates/resident/engine/tests/calls/standby.rs`.

**Cost.** A text and an emergency for each open call when a dispatcher changes gateways.
