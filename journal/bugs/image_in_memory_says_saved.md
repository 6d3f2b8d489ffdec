# A store on a disk image in memory said "saved"

**Found by** a model that read what [an earlier fix](store_in_memory_says_saved.md) had left. The script then showed it.

**How it showed.** A data folder was on a loop device whose file lay in a tmpfs, or on an overlay above one. The node said "saved" for mail that a reboot would erase.

**Cause.** The check looked at one layer only.

**Fix.** It follows a partition to its device, a loop device to its file, and an overlay to its upper folder.

**Tests.** The script of this name, which failed without the fix. It has no partition or zram device.

**What failed.** Nothing else was tried.

**Cost.** None is known.

**What is left.** A layer that the node can't see still counts as a disk: a virtual machine's disk that its host keeps in memory, or a file outside a container.

## Why no program can see such a layer

Take two hosts that run the same virtual machine from the same image. One keeps the image on a disk behind a write cache with a battery, and the other in memory. A guest learns of its disk only from the answers to its requests, and their timing. Both hosts give the same answers, and either may answer a flush in microseconds or be slow for other reasons.
So until the host loses power, a node does the same on both. If it says "Saved" on the first, it does on the second. Refusing every virtual or quick disk would end "Saved" on sound machines too. A file outside a container is the same case, where the container is shown neither its path nor its file system.

After the reboot the node is one whose disk was wiped, so a mirror on another machine hands its mail back. `a_lone_node_says_one_machine_whatever_its_disk_outlasts` has the case with no mirror, on a simulated disk.

A second model suggests a guard for the careless case: a node in a virtual machine with no mirror could withhold "Saved" until its operator declares the disk lasting. That would be her word, and no evidence. It was not built, and the test above would not show it.
