# A stick put an expired update in force again

Found by the tester `sirens`, a model. No release had it.

**How it showed.** An alert was issued and updated at a gateway that was a day fast, and expired. On an island that got it by stick, it was current.

**Cause.** Each of two fixes leant on what the other had given up. An alert that [a fast gateway dates](fast_reader_clock_expires_alert.md) ends only by its age, and [an import ignores ages](stick_ages_alert.md).

**Fix.** An import passes over an update that the stick says has expired, unless it replaces something. Nothing is remembered of it, so a false age does no more than deleting it would.

**Test.** The script.

**Left.** If the island has an earlier version, such an update is in force there for its lifetime again.
