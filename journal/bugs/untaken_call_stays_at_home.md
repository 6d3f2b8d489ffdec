# An untaken call doesn't move to a dispatcher in another county

**Found by** the model that mended [calls for dispatchers abroad](../dispatchers-abroad.md). A tester, which is a model too, showed the same where the laptop at home has died.

**How it showed.** A desk at home shows a call, and nobody is at it. The county's other dispatcher works from a neighbour's shelter, and never gets the call.

**Cause.** Gateways move a call only between desks at their own county's gateways.

**Fix.** Once a call has been to every desk at home, each dispatcher who is abroad is sent it, by [letters between her app and her home's gateway](../dispatchers-abroad.md).

**Tests.** The script of this name, and `a_call_that_nobody_takes_at_home_goes_to_a_dispatcher_abroad_and_her_take_comes_back` in the engine's `travels`. Both failed without the fix.
