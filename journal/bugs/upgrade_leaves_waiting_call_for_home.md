# An upgrade left a call waiting for home

A tester, which is a model, found it. A call that 0.5.0 had made at a host with the link down was not made there after the upgrade.

**Cause.** Waiting calls were brought only when the desks changed.

**Fix.** They are also brought at each start.

**Test.** `a_call_that_waits_for_her_own_desks_at_a_start_is_made_at_her_host_too` in the engine's `tests/travels`.
