# A stalled write could end a node as it reopened its folder

**Found by** the tester `ledger`, a model, as a lead from reading. It was shown with a lock that a test holds, and not with a disk that stalls.

**How it showed.** A node that opens its folder afresh, as after a mount, exited with "used by another node".

**Cause.** The thread of a write that has stalled keeps the folder's lock, and the next life waited for it only a second.

**Fix.** A process that has had the folder itself takes the lock for a disk that is late: it passes emergencies, lists the problem, and starts again once the folder is free.

**Test.** `a_new_life_waits_for_a_folder_that_a_stalled_write_of_the_last_still_holds` in `node/daemon/tests/node/disks.rs`.

**Cost.** A second process that takes the folder in the instant between two lives no longer ends the first. Their neighbours list the shared key.
