# A colleague read replies of 0.4.0 in the wrong order

**Found by** the check of an upgrade, in `checks/upgrade`.

**How it showed.** Three replies of one second waited for a colleague during the upgrade. She and the next desk read them as 2, 1, 3.

**Cause.** She ranked their letters in order of arrival, and the lowest rank of a reply stood.

**Fix.** A rank that comes from a letter is higher than any that its author gives, so the author's own retelling replaces it.

**Tests.** That check, from 0.4.0, which failed without the fix.

**What failed.** Nothing else was tried.

**Cost.** None is known.
