# Pages that never reached the disk were acknowledged

**Found by** `review` and the tester `leads`, both models.

**How it showed.** On ext4 the sync of a photo failed, and the node was restarted without a reboot. It said "saved", and after a reboot the photo was gone.

**Cause.** After a failed sync Linux marks the pages clean and keeps them cached. A running store knows that, and writes them again. A new process read them from the cache, synced without an error,
and took the app's second submission for a duplicate of a durable record.

**Fix.** Before its first read the store syncs each file and drops it from the page cache, so it indexes only what the disk has. The photo then reads as a torn record, and is stored anew.
If those syncs fail, what was read proves nothing. The store stays failing until they work, and the node then starts afresh within its process.

**Test.** The script of this name, on a loop device. Only a real kernel shows it.

**Rejected.** Writing the end of the log again at each start needs room on a disk that may be full, and nothing says how far back the failure reaches. `O_DIRECT` would cover the opening only, and later reads would meet the stale pages.

**Cost.** A restart reads the log from the disk, as after a reboot, where it used to find it cached.

**The script's own fault.** In about one run of a hundred its photo was saved at once, so that there was no failed sync and no verdict. We take it that ext4 had put the photo in blocks that the script leaves writable. It now sends photos until one fails, and requires them all to be shown.
