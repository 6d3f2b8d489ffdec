# An alert's number passed to another shore's order

**Found by** a tester, which is a model, on real processes.

**How it showed.** Across a cut, two alerters gave six threads to orders for different shores. A third listed them and cancelled the north's by number, and ended the south's.

**Cause.** A version beside its thread's head took the next free second for its number, in the ledger's order. That order changed at each start and with each cancellation.

**Fix.** Such a number now comes from the alert's own hash, in a range that no thread's date has.

**Tests.** The script, which fails without the fix.

**Cost.** None.
