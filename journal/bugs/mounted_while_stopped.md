# A first mount while the node was stopped hid its mail

**Found by** a tester, a model, as what [the fix for late mounts](data_under_mount_point.md) had left.

**How it showed.** A node saved a text in its bare data folder, and was stopped. A disk was mounted over that folder, and the next start found it empty.

**Cause.** Nothing outside the folder led to the log.

**Fix.** While the data is on the key's mount, each file of the log has a hard link in `node.links`, beside the key, before anything in it is acknowledged (`daemon/src/data/lifeline.rs`).
A start that finds the data on another mount moves those links to `node.orphans`, and takes their mail in. Links to files that were deleted or moved away are dropped, so a wipe stays a wipe, [unless the data has also changed mounts](tar_restore_onto_data_disk.md).
A sync now checks that its file still has its name, where it used to count the file's links.

**Rejected.** Looking beneath the mount with `open_tree`. That would pass the script, which is root in its namespace, and fail for the service's user.

**Tests.** The script of this name, and `only_files_that_a_mount_may_have_parted_from_the_folder_become_orphans`.

**Cost.** A link and a sync of its folder for each new file. Data that was copied to the new disk is delivered once more, which apps don't show. A deleted data folder keeps its room until the node next starts.

## With the key on another mount

A hard link can't cross mounts, so a node whose key was on another than the bare folder made none, and `mounted_beyond_key` lost its text.
The links now go to the first of three places that is on the data's mount and takes writes: beside the key, the user's folder for state, and beside the data folder. Every start looks in all three.
That script and the unit test above show it. The cost is that a node whose data is in a subfolder of its own disk has links there too, which it will never need.

**Still open.** A node that can write nowhere on that mount but in what the disk will cover. A sandbox or a container makes it so, by binding the bare folder alone. `mounted_over_sandbox` shows it.
After the mount no path leads to the old bytes, and Linux lets no unprivileged process look beneath one, also not in a namespace of its own, where inherited mounts are locked. So the mail must have been written somewhere else beforehand, or not accepted.
Nothing tells such a folder from one that is meant to hold the data for good, which is what the guide's service has. So the first means writing every node's log twice, on a disk that its operator kept it off, and the second refusing all mail there.
The old log is whole. Moving it from under the mount to a new folder in `DATA/orphans` has its mail taken in.
