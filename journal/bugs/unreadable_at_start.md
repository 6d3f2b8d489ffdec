# A read that failed at a start lost saved mail for good

**Found by** a model, by reading what proof the store has when it lets a record go.

**How it showed.** Every read of a log failed during one start, on a card that took writes. The fault passed, and the saved text in that log was never shown.

**Cause.** Two failed reads were taken as proof of a bad block. The store went on without those records, and compaction deleted their file.

**Fix.** Such a file gets a hard link under `orphans` in the data folder. The node tries it again, ever less often. Once it reads, its bundles are taken in like a neighbour's, and the link is deleted
when they are durable (`daemon/data/orphans.rs`).

**Tests.** The script of this name, and `the_mail_of_a_log_that_was_out_of_reach_is_taken_in` in `node/daemon/tests/node/disks.rs`.

**Rejected.** Refusing the whole store would stop all texts for one block that is really bad.

**Cost.** A file that never reads again stays on the card, outside the quota, which also keeps its blocks out of use. Mail that was delivered long ago may go once more. FAT has no hard links, and so no such rescue.

**The other places.** A corrupt record is dropped on its checksum. A bundle expires on a clock that errs low, and on ages that neighbours count the same way. A duplicate is acknowledged only after its whole id
has been read from a record that is, or will first be, durable. A handover ends on the neighbour's sealed mark, and a record that others here stand for goes only once those are durable.
