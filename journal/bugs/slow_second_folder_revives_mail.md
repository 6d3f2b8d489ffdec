# Expired mail came back from a second folder that had opened late

**Found by** CI, where `restarts_stop_ageing` failed twice on a busy machine.

**How it showed.** After three restarts and six days, the store was still full of expired texts.

**Cause.** Copies aged only from when the folder opened, on a thread of its own. If the script's clock leapt before that, the folder handed back as young what the node had just expired. That was inferred from the code, and the fix bears it out.

**Fix.** Copies age from the node's start.

**Tests.** That script, many at once. It failed 6 of 8 without the fix, and none of 20 with it.

**What failed.** Nothing else was tried.

**Cost.** None is known.

**What is left.** The time for which a folder is closed after a failure is still not counted, so its copies err young.
