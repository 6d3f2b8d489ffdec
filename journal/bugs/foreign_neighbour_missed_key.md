# A neighbour that missed a new key never got the plan over a `foreign` link

**Found by** the model that fixed [`renewed_gateway_locks_out`](renewed_gateway_locks_out.md), as what that left.

**How it showed.** Both ends had their sessions with the relay, and refused all that came as forged, for ever.

**Cause.** Everything across the relay was sealed under the pair's key, and the other cure needs a connection to the neighbour itself.

**Fix.** An end that can't open what comes, and doesn't hear its neighbour, states its plan's serial every 15 s under the key that all nodes share. The end with the later plan sends that, at most once in 10 minutes (`session/parley.rs`). The node checks it as it does any plan.

**Tests.** `a_neighbour_that_missed_our_new_key_is_sent_the_plan_once` in `carriers/stream/tests/link/foreign.rs`, and the script.

**Cost.** Whoever has the shared key and can reach the relay can spoil such a plan in passing, and so keep the link down, as it was. A node whose own plan has its neighbour as revoked doesn't dial the relay, and still needs the plan by another way.
