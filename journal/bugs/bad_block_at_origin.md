# A photo that its gateway could not read stayed Saved for good

**Found by** the tester `ledger`, a model.

**How it showed.** Reads of the one file that held a photo failed. Its sender was attached and had the photo, but the node only tried the same read every 5 s.

**Cause.** Senders were asked to submit again when a record was corrupt, but not when it could not be read at all.

**Fix.** A resident's own record that can't be read has its senders recalled too, once for each message. The record is kept, as the fault may pass, and is tried ever less often.
New records go to another file.

**Tests.** `a_sender_is_asked_once_for_what_the_disk_will_not_read` in `node/core/tests/node/failing_disks.rs`, and the script of this name.

**What failed.** Counting each unreadable record recalled the sender again for the new copy, on a disk that read nothing, and so for ever.

**Cost.** The unreadable copy keeps its room until it expires.
