# A call went home from a host that only a voucher named

A tester, which is a model, found it. `harbor app call` with no page running called the flooded county.

**Cause.** The command waited for a gateway only if the plan had a treaty, and the vouched row came only with the first socket event.

**Fix.** The app reads its guests' vouchers as it starts, and has [one stored place](../one-place.md). A command that has just started the app waits 1 s for an answer, and up to 5 s once something has answered. A call that is made before then is brought to the host's desks at the attachment.

**Test.** `checks/bugs` has the script `vouched_call_goes_home`, which fails on 0.5.0. In the engine's `tests/travels`, see `a_call_that_was_made_on_the_road_goes_to_the_desks_where_she_arrives`.
