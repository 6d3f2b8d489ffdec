# A full disk's problem was called over while the store still failed

**Found by** the tester `ledger`, a model. The fix for `full_disk_stops_ageing` made it.

**How it showed.** A store failed at all of 45 looks, and at 11 of them `status` listed no problem.

**Cause.** Any sync that succeeded cleared the problem, also one that only passed the clock's reading or a step of a rescue.

**Fix.** The problem ends when the store says that it no longer fails.

**Test.** The script of this name. The finder's had a disk that was only too small for the photo, which [no longer keeps a store failing](unsaved_photo_stops_texts.md), so this one fills it.
