# A cancelled file kept a slow link

**Found by** the tester `ledger`, a model.

**How it showed.** Ana cancelled a video of 6 MB that needed six minutes on a link of 128 kbit/s. Her node deleted it and went on sending its pieces, and her next photo waited behind them.

**Cause.** The link's sender found that a ticket was void only at the last piece.

**Fix.** It asks before each piece, as the radio does. It remembers how far it got, so a ticket that replaces the void one sends only the rest.

**Tests.** `a_photo_that_is_cancelled_on_the_way_gives_up_the_link` in `carriers/stream/tests/link/resuming.rs`, and the script of this name.

**Cost.** One look-up for each piece. A file that a relay has taken already still goes on, as a cancel reaches only the sender's node.
