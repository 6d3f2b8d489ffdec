# A stick put an expired update in force again

Found by the tester `sirens`, a model. No release had it.

**How it showed.** An alert was issued and updated at a gateway that was a day fast, and expired. On an island that got it by stick, it was current.

**Cause.** Each of two fixes leant on what the other had given up. An alert that [a fast gateway dates](fast_reader_clock_expires_alert.md) ends only by its age, and [an import ignores ages](stick_ages_alert.md).

**Fix.** An import passes over an update that the stick says has expired, unless it replaces something. Nothing is remembered of it, so a false age does no more than deleting it would.

**Test.** The script.

**Second fix.** That left the update in force again on an island that had an earlier version. Version 2 of the file ends with a hash under the key that the region's nodes share, so its ages are now believed as a radio's are.
Those of a file that fails the check, or of version 1, are treated as before. `an_update_keeps_its_age_on_a_stick_unless_that_has_been_altered`, in the stack's tests, shows it.

**Cost.** 32 bytes. Whoever has a node's key file can alter an age on a stick, as they can on the air. The time that a stick spends on its way is not counted.
