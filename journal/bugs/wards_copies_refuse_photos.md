# A gateway refuses its residents' photos once its neighbour is down

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** WRONG (a refusal, no loss). It breaks N14, "A full mirror causes no refusal". node.md does say that a silent ward's copies count as mail, but they were at most an eighth of the store.
- **Trigger:** one node is off, while it holds files for absent phones that come to over half of its mirror's store.
- **Steps:** Hall (256 MiB) holds 12 videos of 3 MB, and School (64 MiB) mirrors them. Hall is killed. Ana at School sends 2 MB to Ben, whose app is open at School.
- **Effect:** the photo is refused (exit 4), 15 s and 90 s after the kill. School has no mail of its own, and lists no problem. By the code that lasts until Hall returns, those phones attach or the videos expire.
- **Cause (read):** `rows::share_bytes` (`node/core/src/mirror/rows.rs`) now lets second copies fill 63%, which is past bulk's limit of 55%. `Guardian::drive` counts them as mail once the ward is unsound. Such copies must not give way, so the choice is a lower cap for files or a narrower promise.
- **Repeats:** 2 of 2. The control passes. **0.5.0 passes: a regression**, though it had copied only one of the videos.

**It is open,** and no fix has been tried. Its script, `wards_copies_refuse_photos`, is expected to fail.
