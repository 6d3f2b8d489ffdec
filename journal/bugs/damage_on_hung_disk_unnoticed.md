# A text that was damaged on a hung disk had one copy until the disk recovered

**Found by** the fault simulator's check of second disks, with seed 700509. Seed 241000839 showed the same on a full disk.

**How it shows.** For nine minutes only a mirror had a text, with a third disk in reach. Nothing was lost.

**Cause.** The gateway's syncs hung, and its disk was then damaged. A node finds damage by reading its records again, and doesn't read a disk that is failing. Its mirror can't know that its own copy is the last.

**What was considered.** A read of a hung disk would stop the node's one thread, which still passes emergencies. The mirror could give a third disk all that it keeps for a failing ward, which needs copies of copies.

**Fix.** Once a ward has said for 30 s that its disk fails, its mirror takes custody of the copies, as it does for a silent ward. The mirror's own mirror then guards them. A ward is rescued so at most once an hour, or a disk that kept failing and recovering would have its backlog sent each time.

**Tests.** `a_text_that_is_damaged_on_a_hung_disk_soon_has_two_copies_again`, and the same on a full disk.
