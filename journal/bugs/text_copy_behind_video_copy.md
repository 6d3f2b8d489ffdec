# Saved texts stay on one disk behind a video's copy on a busy slow link

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** LOSS. It breaks N1, and N2, which lets only a large file's copy come later.
- **Trigger:** plain use on a mirror link of 64 kbit/s, and one lost gateway.
- **Steps:** a video waits at Hall for a phone that is off, and a photo is crossing to School. Ana saves 20 texts in about 20 s. Hall is destroyed 3 s after the last.
- **Effect:** all 20 are lost, and no problem was listed. In a run that let Hall live, their copies came about 40 s after the first "Saved". None is lost with no photo crossing, or at 256 kbit/s (one run each).
- **Cause (read):** `post::pace` allows two messages under way on a slow link, and `Holder::feed_files` (`node/core/src/mirror/holders.rs`) fills both with pieces of 16 KiB. News now has a quarter of a link that carries a file, so a piece takes 8 s, though `Holder::has_room` admitted the video as a piece would take 2 s. School gained nothing for over 14 s at a time, which suggests that pieces also time out and are repeated. `emergency_copy_behind_video_pieces` looks related.
- **Repeats:** 2 of 2. The control passes. **0.5.0 passes: a regression.**

**Fix.** The sync now knows rows of *bulk* (`common/sync`). They go behind all others, have a window of two messages that no other row needs, and are cut into slices on a slow way. So a text's copy waits behind a quarter of a second of the link, where it waited behind 32 KiB. Files that are handed back go in the same way, as they held up the mirror's answers.

That also ended the rule that kept files' copies off links under 44 kbit/s, which existed only because a piece would have held up an emergency's copy.

**Not chosen.** Smaller pieces on slow links. A piece is a record on the mirror's disk, so a file that began on a quick link would have kept its large pieces on the slow backup.

**Cost.** Letters between a ward and its mirror have a new form, so the fix needs [both to be upgraded](upgraded_ward_has_no_mirror.md). A slice of 512 B has about a fifth more in headers. A slow link that was idle now carries files' copies.

**Tests.** `a_texts_copy_passes_a_videos_on_a_busy_slow_link` in `crates/lab/faults`, `a_photo_gets_a_copy_across_a_slow_link` in `crates/node/core`, and the script of this name.

**It came back** once apps deposited a list of their unconfirmed messages as they wrote. The script lost its last text in 2 runs of 6, against none of 8 before. We took each list's copy to be holding the two messages that a slow way may have under way, but did not trace it.
On such a way, rosters' changes now wait until no text has been copied for 4 s, and for 8 s a kilobyte of the last roster's copy, but at most 60 s. The script then passed 12 runs of 12. The cost is that a changed roster is on one disk for that long, and its earlier form on two.
