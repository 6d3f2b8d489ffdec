# A video got no copy at an empty mirror

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** A saved video of 5 MB between two empty gateways of 64 MiB was lost with one disk.

**Cause.** All files together had a sixteenth of a mirror's store.

**Fix.** Second copies use whatever room there is, as they give way anyway. They don't count against their own taking over, or a dead ward's would keep each other out. A file that takes over 30 s to cross is copied too, and is in the second folder meanwhile.

**Test.** `videos_that_fill_half_a_gateway_outlive_it` in `crates/node/core/tests/node/mirrors/second_copies.rs`, and the script of this name.

**Left.** Below about 44 kbit/s a large file went only to the second folder, until [pieces were sliced](text_copy_behind_video_copy.md). A mirror that has no room for a file twice [sends it on from memory](own_videos_block_each_other.md).
