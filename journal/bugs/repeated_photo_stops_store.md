# A second copy of a stored photo kept the store failing

**Found by** the tester `restore`, a model. It is another trigger of [unsaved_photo_stops_texts](unsaved_photo_stops_texts.md).

**How it showed.** A photo's sender moved to the gateway that already held it, and submitted it again. That copy did not fit, and the store failed with 2 MB free.

**Cause.** A copy of an acknowledged bundle is never given up, and was taken without asking the disk.

**Fix.** A second copy of a file is taken only if the disk has room now. The app keeps it meanwhile, and is told why.

**Rejected.** Giving such a copy up like any other. The node's own copies stand for a bundle that it may then let go.

**Test.** The script of this name.
