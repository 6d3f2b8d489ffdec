# One video from another county closed a border to emergencies

**Found by** a tester, which is a model, on real processes.

**How it showed.** A video of 8 MB waited at a border gateway of 16 MiB, which then took no mail from that county.

**Cause.** The limit counts what is held already, so one file took imports from nothing to past every limit.

**Fix.** That of [passing_photos_close_border](passing_photos_close_border.md).

**Tests.** `borders.rs` in `harbor-node`, and the script.

**What failed.** Counting the new file too would shut it out of that gateway for good, although it was admitted.
