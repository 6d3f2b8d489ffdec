# A photo never crossed a slow foreign link

**Found by** a tester, which is a model.

**How it showed.** At 19,200 bit/s the line carried 1 MB in 400 s, and a photo of 150 KB did not arrive.

**Cause.** A relayed piece had at least 128 KiB, which took 55 s. Answers queued behind it, so the session ended and the relay began the piece again.

**Fix.** A relayed piece is at most what the link carries in 4 s, unless its window is larger. That alone passed with the mock, and failed with real Hardy, which ends a session that brings no whole message in two keepalives. So a slow foreign link also has segments of at most that size, and asks for a keepalive that allows for a piece each way. A relay that is bringing a long bundle doesn't count as stalled.

**Tests.** `a_piece_for_a_slow_relay_is_only_seconds_long` and `a_slow_relays_answers_may_wait_behind_a_long_bundle_that_it_is_bringing` in `carriers/stream/tests/link/foreign.rs`, and the script of this name.

**Cost, and what is left.** Below 262 kbit/s a file takes more round trips. Below 2 Mbit/s, the loss of a foreign link is noticed later, by 8 s on most slow ones. While the far end is unheard, a bundle still goes to the relay whole.
