# Mail went into a foreign link whose far side was cut

**Found by** the tester `carriers`, a model.

**How it showed.** An emergency went into a `foreign` link whose far end had lost its internet, and not by the radio that worked.

**Cause.** The relay's heartbeats and acknowledgements were all that the node knew of the link, and they say nothing of the node beyond.

**Fix.** Each end probes the other through the relay, and confirms each transfer under seal. Only the confirmation of a newer transfer of this session counts as a sign of life, so the relay can't replay one. After three missed probes the unconfirmed bundles are routed again, and link state calls the link `Unheard`, which costs more than any other way.

**Tests.** `a_silent_far_side_gives_back_what_went_in_and_leaves_a_last_resort` and `a_repeated_confirmation_neither_hides_a_cut_nor_releases_another_sessions_bundle` in `carriers/stream/tests/link/foreign.rs`, `a_foreign_link_whose_far_side_is_silent_is_a_last_resort` in `node/routing`, and the script of this name.

**Rejected.** Calling the link down would strand two ends that are never at the relay together, which a relay that stores bundles is for.

**Cost.** Two small bundles each way every 2 s, or a tenth of a slow link. An emergency that goes in just after the cut waits about 7 s. Two new payloads and a new link state, within this release's wire version.
