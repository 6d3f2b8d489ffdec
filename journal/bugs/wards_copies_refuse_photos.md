# A gateway refuses its residents' photos once its neighbour is down

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** WRONG (a refusal, no loss). It breaks N14, "A full mirror causes no refusal". node.md does say that a silent ward's copies count as mail, but they were at most an eighth of the store.
- **Trigger:** one node is off, while it holds files for absent phones that come to over half of its mirror's store.
- **Steps:** Hall (256 MiB) holds 12 videos of 3 MB, and School (64 MiB) mirrors them. Hall is killed. Ana at School sends 2 MB to Ben, whose app is open at School.
- **Effect:** the photo is refused (exit 4), 15 s and 90 s after the kill. School has no mail of its own, and lists no problem. By the code that lasts until Hall returns, those phones attach or the videos expire.
- **Cause (read):** `rows::share_bytes` (`node/core/src/mirror/rows.rs`) now lets second copies fill 63%, which is past bulk's limit of 55%. `Guardian::drive` counts them as mail once the ward is unsound. Such copies must not give way, so the choice is a lower cap for files or a narrower promise.
- **Repeats:** 2 of 2. The control passes. **0.5.0 passes: a regression**, though it had copied only one of the videos.

**Fix.** What a node holds for a silent ward, as copies or once it has taken them over, is *inherited* (`custody/inherited.rs`). Up to 20% of the store of that is not counted against bulk, and 10% against other mail. So its own residents have at least 12% of the store for files, and 18% if the copies are files. A flag in the record keeps that through a restart.

**Not chosen.** A lower cap for files' copies would have left saved videos on one disk beside a mirror with room.

**Cost.** The disk is no larger. In a store that such mail has filled, texts stop at 85%, so receipts and emergencies have about 6% of it to themselves, where they had 16%.

**Tests.** `a_lost_gateways_videos_leave_its_mirror_room_for_its_own_residents` in `crates/node/core`, and the script of this name.
