# A store on a disk image in memory said "saved"

**Found by** a model that read what [an earlier fix](store_in_memory_says_saved.md) had left. The script then showed it.

**How it showed.** A data folder was on a loop device whose file lay in a tmpfs, or on an overlay above one. The node said "saved" for mail that a reboot would erase.

**Cause.** The check looked at one layer only.

**Fix.** It follows a partition to its device, a loop device to its file, and an overlay to its upper folder.

**Tests.** The script of this name, which failed without the fix. It has no partition or zram device.

**What failed.** Nothing else was tried.

**Cost.** None is known.

**What is left.** A layer that the node can't see still counts as a disk: a virtual machine's disk that its host keeps in memory, or a file outside a container.
