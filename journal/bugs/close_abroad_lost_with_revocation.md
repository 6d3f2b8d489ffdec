# A close from abroad is lost if its dispatcher is replaced before a colleague reads it

**Found by** a tester, which is a model, on real processes.

**How it showed.** She closes a call in another county, and the operator gives her place to a new card. A colleague who was off then gets the call as new, while its caller sees it closed.

**Cause.** Her close is only in a letter that no gateway can read, and he reads it after the plan has dropped her.

**Why his app can't believe it.** Take two stories. In one she closed the call before the new plan. In the other a thief with her laptop closed it after. He gets the same bytes, as the thief chooses the date and the age. So any rule in his app that honours the first lets the thief close a real call, which is worse than showing a closed one.

**Fix.** Her home's gateway is now a witness from before the plan. Her marks and replies go there too, by [letters between her app and her home's gateway](../dispatchers-abroad.md), and it tells every desk's gateway.

**What was rejected.** The node that keeps a letter could say which plan it had when that came. That needs a new field on disk, and mends none of the other three bugs of this family.

**What is left.** A close that reaches her home only after the plan is still not believed, for the reason above.

**Tests.** The script of this name, and `a_close_and_a_reply_from_abroad_outlast_their_dispatchers_place_in_the_plan` in the engine's `travels`. Both failed without the fix.
