# Two links through one relay hardly worked

**Found by** a tester, which is a model.

**How it showed.** Of 12 emergencies, 11 were not confirmed within a minute.

**Cause.** Both sessions bear the node's one name, so the relay gave a bundle to either. A session tried only its own key.

**Fix.** A bundle that a session can't open goes to the foreign link whose neighbour it names as its source, and must open there. It waits for that link's session if need be, up to 16 MiB. A name for each session would have needed a route for each at the relay.

**Tests.** `a_bundle_that_the_relay_gives_to_another_links_session_arrives_on_its_own_link` in `carriers/stream/tests/link/foreign.rs`, and the script of this name.

**Later.** Two links to the same neighbour through one relay were still not told apart. What one of them can't open now goes to the others. `so_does_one_where_both_links_lead_to_one_neighbour` shows that.

With three such links, the third then counted that bundle as forged. The links now share it, and only the last to fail counts it, if none has opened it (`stray.rs`). `with_three_links_to_one_neighbour_only_what_none_opens_counts_as_forged` shows that.
