# An undone close comes back from a backup that has it

Found by the tester `last-look`, a model.

**How it showed.** A dispatcher closed a call, made a backup, and put the call back. After a restore it was closed in her queue, and stayed so while the caller's app was closed. 85cb530 has it too.

**Cause.** For a call that was put back, `standby_of` left the gateway only a version, so nothing carried the later marks to the restored app. [The earlier fix](undone_close_returns.md) covers only a close that the gateway gives back.

Nor did a gateway answer an app that had a call as closed. A take that had been undone came back in the same way.

**Fix.** A word that a call is open carries its marks, sealed for that dispatcher, as a close does. Each gateway that has had the call keeps them, and mails them to her when her app gives an earlier version, open or closed. Marks only merge, so a letter that she didn't need changes nothing.
They are kept apart from the open call, as the gateway lets go of that when it mails it to her. That mail is what makes an app speak of a call that it closed long ago.

**Tests.** The script, and `a_mark_that_a_backup_has_does_not_outlast_its_undoing_at_any_gateway` in the engine's `calls/closes.rs`.

**Cost.** A gateway writes one more small record for each take or put-back, and a note to another gateway about such a call is about 45 bytes longer. The app link's packet and that note have a new field. Neither has been released.
