# A later reply stood above earlier ones that its author had missed

**Found by** a tester, which is a model, on real processes.

**How it showed.** A dispatcher whose app had been closed replied with `harbor app send`. Every desk read "No boat is coming" above the older "A boat is on its way".

**Cause.** A reply's rank counted the replies that its author knew, and came before its date.

**Fix.** A rank is at least the reply's date in seconds, and still above each that its author knew.

**Tests.** The script of this name, and `restored_desks_reply_stands_above_older`. Both failed without the fix.

**What failed.** Nothing else was tried.

**Cost.** Four bytes for each reply between gateways.
