# A slow upload never ended

**Found by** the tester `carriers`, a model.

**How it showed.** An upload that needed over 120 s was cut off and started again for ever. Two that stalled held up everybody's photos.

**Cause.** There were two turns, whatever a file's size, and each had a fixed 120 s.

**Fix.** A turn lasts as long as 1 KiB comes in each 20 s. Turns are counted in bytes, and files of up to 1 MiB have four of their own.

**Tests.** `an_upload_lasts_as_long_as_it_makes_progress` in `node/daemon/src/turns.rs`, and the script of this name.

**Cost.** Uploads may take 28 MiB of memory, where it was 16. Three videos that trickle keep other files of over 1 MiB waiting for as long as they last.
