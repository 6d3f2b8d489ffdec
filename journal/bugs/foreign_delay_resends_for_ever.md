# A slow foreign node makes a relay resend a delivered photo

**Found by** the tester `ferries`, a model.

**How it showed.** A foreign node hands each bundle on after 9 s, on a link whose plan gives no delay. The photo is delivered, but the relay keeps it and sends it again and again.

**Cause.** The sender gives a transfer back after 15 s, and ignores a confirmation that comes later.

**Fix.** While the far end is heard, an overdue transfer is given back only once a later one has been confirmed. Confirmations of earlier transfers count as progress, so the session isn't ended as stalled meanwhile.

**Tests.** `a_bundle_that_the_relay_only_delays_is_sent_once` in `carriers/stream/tests/link/foreign.rs`, and the script of this name.

**Cost.** Across a slow relay, a lost bundle is noticed only after that relay's true round trip. One that lets probes pass a photo by over 15 s still has the photo sent again.
