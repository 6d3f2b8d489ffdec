# A photo's first piece expired at a foreign relay

Found by the tester `ferries`, a model. The fix for `foreign_far_side_cut` made it.

**How it showed.** Two gateways called at a foreign bundle node two hours apart. Texts crossed, and a photo of over 128 KiB never did.

**Cause.** A piece was sent with a control message's lifetime of an hour. Only the rest had the bundle's, and was refused without its start.

**Fix.** `carriers/stream/src/session/writer.rs` gives a piece its bundle's lifetime.

**Test.** `the_relay_is_asked_to_keep_a_piece_for_as_long_as_its_bundle` in `harbor-stream`, and the script.

**Cost.** A relay keeps pieces for longer. A piece does not know its bundle's age, so it may outlast the rest there.
