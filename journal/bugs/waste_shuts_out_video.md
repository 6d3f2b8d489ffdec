# A relay's waste shut out a video for good

**Found by** the tester `tally`, a model, on real processes.

**How it showed.** A relay of 16 MiB was 36% full of photos for someone who was away, and others had passed between those. It answered "full" every 15 s to a video that would have filled it to 69%, and listed no problem.

**Cause.** A passing file needs room in which waste counts as used. The store leaves waste of up to 5/8 of its live bytes while it has at least as much room, and nothing told it that more was wanted.

**Fix.** A node that refuses a file tells its store what room that needed (`Store::want_room`). If the waste would make up the difference, compaction goes on until it has, and takes any file with a thirty-second to gain.

**Rejected.** Always keeping room for the largest file. A small store would then compact all the time, and wear its card.

**Test.** The script of this name.

**Cost.** The file waits for its bringer's next try. Up to 32 bytes are copied for each that is freed, only while a file is being refused.

**Limit.** Waste of under a thirty-second of each file stays, and can still keep out a file that would only just fit.
