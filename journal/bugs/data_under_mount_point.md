# Mail was saved under a mount point, and the mount then hid it

**Found by** `review` and the tester `leads`, both models.

**How it showed.** A node started before its data disk was mounted, made a new data folder, and acknowledged mail with no problem listed. The mount hid that mail for good.

**Cause.** An empty place looks the same whether its disk was wiped or is late, and the node took both for wiped.

**Fix.** Two signs now tell them apart. The node makes the data folder, but never the folder above it. And where the data is on another mount than the key, it notes that mount point beside the key,
which also covers a data folder that is itself the mount point. Without its disk the node lists `store`, passes emergencies, acknowledges nothing, and takes the disk up within seconds of its mount.

Neither sign helps a node that has never seen its disk. But it still has the old folder open when the mount covers it. It notices within 2 s, or as it stops, copies that log to `orphans` on the new disk, and takes its mail in.
A mount that comes while it is not running is [another bug](mounted_while_stopped.md).

**Tests.** `node/daemon/tests/node/disks.rs`, the script of this name, and `mount_covers_running_node`.

**Rejected.** Device numbers don't tell a bind mount from its parent. Refusing any empty folder after a first start would stop a node whose disk really was wiped.

**Cost.** An operator must make the folder above a new data folder. One who gives up a separate disk for good must delete `node.mount`. The status says so in both cases.
