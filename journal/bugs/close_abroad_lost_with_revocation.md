# A close from abroad is lost if its dispatcher is replaced before a colleague reads it

**Found by** a tester, which is a model, on real processes.

**How it shows.** She closes a call in another county, and the operator gives her place to a new card. A colleague who was off then gets the call as new, while its caller sees it closed.

**Cause.** Her close is only in a letter that no gateway can read, and he reads it after the plan has dropped her.

**Why his app can't believe it.** Take two stories. In one she closed the call before the new plan. In the other a thief with her laptop closed it after. He gets the same bytes, as the thief chooses the date and the age. So any rule in his app that honours the first lets the thief close a real call, which is worse than showing a closed one.

**What could cure it.** A witness from before the plan: her own county's gateway, if her signed marks also went there in a form that it can check. That needs a new sealed form between an app abroad and a node at home, and has not been tried. A second reader, which is a model, found a smaller cure: the node that keeps the letter for him says which plan it had when the letter came.

**It is open.** Its script is expected to fail.
