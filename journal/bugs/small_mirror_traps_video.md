# A small mirror took a video that it could never send on

**Found by** a tester, which is a model, in a fix that had not been released.

**How it showed.** A mirror of 16 MiB had the only copy of a video of 8 MB when its ward was destroyed, though a larger heir was in reach.

**Cause.** To send a copy on, a mirror must hold it twice for a moment. Once [copies could use all the room](video_has_one_disk.md), it took files that were too large for that.

**Fix.** A ward gives a file to such a mirror only if no other node has room.

**Test.** The script of this name.

A mirror that is the only one now [sends such a file on from memory](own_videos_block_each_other.md).
