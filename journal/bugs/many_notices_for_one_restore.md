# One restore brought seven notices

**Found by** a tester, a model.

**How it showed.** After a folder was put back unnoticed, the contact's conversation had a "restored" line before each of the next texts.

**Cause.** The client reports each sign of a restore, and every message that uses a number again is one. It can't tell whether two signs are of one restore.

**Fix.** The history leaves a notice out if the last is under 10 minutes old, and the resident has written nothing to that contact since.

**Cost.** Two true restores within that time have one notice.

**Test.** `the_signs_of_one_restore_have_one_notice`, in the engine's `store/events.rs`.
