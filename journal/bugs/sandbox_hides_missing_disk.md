# A sandbox hid that the data disk was missing

**Found** by the tester `again`, a model.

**How it showed.** A node in a sandbox that binds its disk's folder starts without the disk, makes a new store, and says "saved". The disk hides that mail at the next boot.

**Cause.** The node asked only whether something is mounted at the noted point, and the sandbox's bind of the bare folder is.

**Fix.** `node.mount` has a third line: which folder of its file system was mounted there, from `/proc/self/mountinfo`. That is `/` for any whole disk, so a wiped or new one is still taken,
and a longer path for the bare folder. The node waits if it has changed, unless the new path is the end of the old, as when a disk comes to cover the bare folder.

**Cost.** One who renames the folder behind a bind or a volume must delete `node.mount`, as the status says.

**Left.** Linux before 5.8, or a sandbox without `/proc`, has only the old check. Neither systemd nor a container was run.

**Tests.** The script of this name, and the unit test in `node/daemon/src/data/mount.rs`.
