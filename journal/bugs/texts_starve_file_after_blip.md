# Light texting starved a photo after a reset

**Found by** a tester, which is a model.

**How it showed.** A photo stayed saved on a link that was 1.6% full.

**Cause.** After a reset, files start with 2 KiB under way. That was compared with all ordinary bytes under way, and grows only when a piece is answered.

**Fix.** It is compared with the bytes of files alone.

**Tests.** `texts_do_not_hold_back_a_photo_that_starts_small` in `carriers/stream/tests/link/fading.rs`, and the script of this name.
