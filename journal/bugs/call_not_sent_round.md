# A call did not go round a cut county

Found by a tester, which is a model.

**How it showed.** Texts went round through a neighbour, while a call to the only desk reached nobody.

**Cause.** Calls were left out, as they move to another desk by themselves. There may be none in reach.

**Fix.** A call goes round as any emergency does.

**Test.** `checks/bugs/calls/call_not_sent_round.py`.

**Cost.** A desk in each part may show it, and their gateways can compare marks only once the cut is mended.
