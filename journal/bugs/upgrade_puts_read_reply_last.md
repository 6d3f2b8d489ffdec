# After an upgrade, a reply that had been read stood below later ones

Found by the upgrade check, which a model wrote.

**How it showed.** A caller had read one reply under 0.5.0, and two of the same second waited. She then had them as 2, 3, 1.

**Cause.** 0.5.0 dated a reply's line by its arrival. A new reply's date is the start of its second, so it seemed the older.

**Fix.** A line that has only its time of arrival is taken to be as old as its stored age allows.

**Tests.** `a_reply_that_was_read_under_version_5_stays_above_those_that_waited` in the engine's `calls/replies.rs`.
