# A link to a frozen neighbour stayed down, and no problem was listed

**Found by** the tester `tally`, a model, under load.

**How it showed.** With the neighbour paused, 85 dials in a row timed out in the handshake, and `problems` was empty.

**Cause.** `daemon/src/links.rs` ended the link's problem as soon as TCP connected, which the kernel does for a hung process too. Nothing raised it when the handshake failed.

**Fix.** A dialled connection that closes before its link is up raises the problem, and a session ends it. It raises none outside a planned window, when another connection has won, or when the
neighbour has another wire version, which has its own problem. The handshake's timeouts already follow the link's rate and delay.

**Tests.** The script, and `an_address_that_takes_connections_and_says_nothing_is_a_problem_until_the_link_is_up`.

**Cost.** The end of the problem is noticed at the next status or round, so its log line may be 5 s late.
