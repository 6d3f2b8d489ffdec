# A call that a host had taken read as unanswered

A tester, which is a model, found it. With [one stored place](../one-place.md), `call --until taken` timed out although the host's dispatcher had taken the call's copy.

**Cause.** The command and the open thread followed only the first copy.

**Fix.** Both turn to the second when the desks change.

**Test.** The script of this name, and `phones/treaty.test.js`.

**Cost and what is left.** The first copy's own line still says what her own county's desks have done with it.
