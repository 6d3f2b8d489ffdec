# A walk-up page in Firefox could not open a long history

**Found by** a tester, which is a model, on real processes.

**How it showed.** After 34 videos of 8 MB had been delivered, the page said "The app has stopped" at every load. Its resident could not read, back up or call.

**Cause.** The page read all of its blocks in one request, and Firefox fails an answer of over 256 MiB.

**Fix.** It reads 32 MiB at a time, in one transaction. A page that was locked out opens again.

**Tests.** `phones/long-history.test.js`, which is the tester's script.

**Cost.** One more request for each 32 MiB. The whole history is still in memory.
