# Delivered mail that was only set aside kept a gateway's disk full

**Found by** the tester `ledger`, a model. The fix of [twin_takes_mail_at_heir](twin_takes_mail_at_heir.md) made it.

**How it showed.** Ben's home was down, and his shelter's disk had less room than a quarter of its quota. It set aside all that he got, until its store failed and saved no text.

**Cause.** What is aside gave way only to the quota.

**Fix.** It also goes when a write finds the disk full and no waste to free, and when it is all that keeps out a second copy of a file. It counts as room when a file is judged against the disk.

**Tests.** The script, and `what_is_set_aside_gives_way_on_a_disk_that_is_smaller_than_its_quota` in `node/core/tests/node/full_targets.rs`.

**Cost.** A disk that is full for a moment ends all those copies, which guard only against a twin who lies.
