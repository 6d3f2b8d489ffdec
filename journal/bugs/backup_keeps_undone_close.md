# An undone close comes back from a backup that has it

Found by the tester `last-look`, a model.

**How it showed.** A dispatcher closed a call, made a backup, and put the call back. After a restore it was closed in her queue, and stayed so while the caller's app was closed. 85cb530 has it too.

**Cause.** By reading: for a call that was put back, `standby_of` leaves the gateway only a version, so nothing carries the later marks to the restored app. [The earlier fix](undone_close_returns.md) covers only a close that the gateway gives back.

**Fix.** None yet, and **it is open**.

**Test.** The script of this name, which is expected to fail.
