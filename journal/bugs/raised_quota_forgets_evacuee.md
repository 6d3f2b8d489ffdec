# A raised quota left evacuees off the disk

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** After a plan had raised a small quota, a home still wrote only 10 of 13 residents to disk, and a restart forgot where one was.

**Cause.** The directory and the rosters kept the limits of the first quota.

**Fix.** A new plan moves both limits, and writes whatever had found no room.

**Test.** `a_raised_quota_makes_room_on_disk_for_residents_and_their_rosters` in `crates/node/core/tests/node/mirrors/accounts.rs`, and the script of this name.
