# A relay before a foreign link kept delivered mail

**Found by** the tester `carriers`, a model.

**How it showed.** A relay kept every photo that it had passed through a `foreign` link, and sent each again every 10 minutes, until it was full. In `foreign_large_file_blocks_lane`, one file over the foreign node's limit stopped all other files.

**Cause.** Nothing ever told the near end that the far end had a bundle. And bundles crossed only whole, so one that was too large was returned, and offered first again.

**Fix.** The far end's confirmation releases the copy, as a mark does on our own links. A bundle that stays unconfirmed while others are confirmed is given back. Large bundles cross in pieces, one at a time, so that reordering can't spoil them.

**Tests.** `a_copy_is_released_by_the_neighbour_and_never_by_the_relay`, `a_bundle_that_the_relay_lost_is_given_back` and `a_file_over_the_relays_limit_crosses_in_pieces` in `carriers/stream/tests/link/foreign.rs`, the test with Hardy, and the script of this name.

**Replaced.** `a_plain_acknowledgement_only_says_relayed` and the end of the test with Hardy pinned both faults.

**Cost.** A window, or a piece, in each round trip to the far end, where it was one to the relay.
