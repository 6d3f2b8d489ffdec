# An unticked relative never heard that a need had ended

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Eli was told of a need, was unticked once, and kept it for good.

**Cause.** Only a check-in could end a need, and it went only to those ticked.

**Fix.** Whoever has the need stays in Family. When she ends it, the page and `check-in` send them a new part of two bytes, which says only that it is over.

**Not chosen.** A check-in without words. That would also tell him that she is safe.

**Cost.** An app of 0.5.0 shows the new part as a message that it can't read.

**Tests.** `browser/relatives.test.js`.
