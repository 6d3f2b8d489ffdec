# Freeing a full disk shut photos out for 15 minutes

Found by the tester `attic`, a model. [The fix for users' quotas](user_quota_repeats_photo.md) made it.

**How it showed.** A disk was full for 15 s while a photo waited, and was then freed. The photo stayed waiting, with no problem listed.

**Cause.** The last write had failed and the disk said that it had room, which the node took for a user's quota.

**Fix.** It does so only if that write failed with `EDQUOT`.

**Test.** The script.

**Cost.** A hidden limit that answers `ENOSPC` is tried again whenever the file is offered.
