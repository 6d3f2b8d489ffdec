# A full walk-up phone stopped if it called while its gateway was off

Found by the tester `handset`, a model.

**How it showed.** The page said "The app could not be loaded", kept no call, and stayed so when the gateway was back. 85cb530 fails too.

**Cause.** A failed save starts the worker again, which fetched its script and the plan from the gateway.

**Fix.** The page keeps both in memory, and starts later workers from them.

**Test.** The script of this name.

**Cost.** Two more requests after a walk-up page has started, and its content policy allows workers from a `blob:`. Such a worker fetches the text model only from the page's own address.
