# Four phones with a weak signal hold up everybody's photos

**Found by** the tester `ferries`, a model.

**How it showed.** While four phones send 900 KB each at 16 kbit/s, another phone's photo waits for minutes. Nothing is lost.

**Cause.** Files of up to 1 MiB have four turns, and a turn lasts as long as its upload makes progress.

**Fix.** A small file waits in both queues, and takes a large file's turn if that comes first. Neither the memory nor the number of turns grows.

**Tests.** `photos_take_the_turns_that_no_video_wants` in `node/daemon/src/turns.rs`, and the script of this name.

**Cost.** Slow photos can now keep a video waiting. Twelve slow uploads still kept other files waiting, until [a later fix](slow_uploads_take_all_turns.md).
