# The test of the operator's page sometimes killed the page, and not the node

Found by CI, which failed once on a commit that had passed.

**How it showed.** `maps.test.js` waited two minutes for "No gateway has answered".

**Cause.** The test took the first process whose command line had the node's folder. `harbor watch` has it too, and `/proc` is listed in the order of text. So when process ids gained a digit or wrapped between the two starts, the test killed the watcher. In a namespace whose ids passed 1,000 at that point, it failed in 2 of 2 runs.

**Fix.** The test looks for `harbor node`, and asserts that there is exactly one. Its fault, its limit and its assertions are the same. It passes with the same ids.
