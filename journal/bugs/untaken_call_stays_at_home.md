# An untaken call doesn't move to a dispatcher in another county

**Found by** the model that mended [calls for dispatchers abroad](../dispatchers-abroad.md). A tester, which is a model too, showed the same where the laptop at home has died. It is open.

**How it shows.** A desk at home shows a call, and nobody is at it. The county's other dispatcher works from a neighbour's shelter, and never gets the call.

**Cause.** Gateways move a call only between desks at their own county's gateways.

**What is left to try.** Have the keeper send a dispatcher who is abroad her copy once every desk at home has left the call untaken. No fix has been tried.

**Test.** The script of this name, which is expected to fail.
