# A first mount while the node was stopped hid its mail

**Found by** a tester, a model, as what [the fix for late mounts](data_under_mount_point.md) had left.

**How it showed.** A node saved a text in its bare data folder, and was stopped. A disk was mounted over that folder, and the next start found it empty.

**Cause.** Nothing outside the folder led to the log.

**Fix.** While the data is on the key's mount, each file of the log has a hard link in `node.links`, beside the key, before anything in it is acknowledged (`daemon/src/data/lifeline.rs`).
A start that finds the data on another mount moves those links to `node.orphans`, and takes their mail in. Links to files that were deleted or moved away are dropped, so a wipe stays a wipe.
A sync now checks that its file still has its name, where it used to count the file's links.

**Rejected.** Looking beneath the mount with `open_tree`. That would pass the script, which is root in its namespace, and fail for the service's user.

**Tests.** The script of this name, and `only_files_that_a_mount_hides_become_orphans`.

**Cost.** A link and a sync of its folder for each new file. Data that was copied to the new disk is delivered once more, which apps don't show. A deleted data folder keeps its room until the node next starts.

**Still open.** A hard link can't cross mounts, so a node whose key is on another than the bare folder can make none. `mounted_beyond_key` shows it. Links in the user's folder for state would help where that is on the right mount, and were not tried. The service that the guide installs has both in one folder.
