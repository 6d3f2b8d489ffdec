# Hardy ended each session over a photo that had no room

**Found by** a tester, which is a model.

**How it showed.** A gateway had no room for one photo, and its link through Hardy carried nothing more.

**Cause.** It is that of [the orphan piece](hardy_repeats_orphan_piece.md).

**Fix.** The same.

**Tests.** `the_relay_is_never_sent_a_refusal_that_is_meant_for_the_neighbour` in `carriers/stream/tests/link/foreign.rs`, and the script of this name.
