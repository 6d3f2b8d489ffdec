# A photo had no copy while a video's crossed a slow link

**Found by** a tester, which is a model, in a fix that had not been released.

**How it showed.** A small photo stayed on one disk for about nine minutes for each video before it.

**Cause.** Once [large files got copies](video_has_one_disk.md), files still went in the order in which they came. The second folder stood in only for one that was itself long in crossing.

**Fix.** The smallest file goes first, and the second folder stands in whenever all that waits would take over 30 s.

**Test.** The script of this name.
