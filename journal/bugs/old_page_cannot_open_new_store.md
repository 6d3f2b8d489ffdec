# A walk-up page sent its caller to a page that could not start

**Found by** a tester, which is a model, on real processes.

**How it showed.** A walk-up page met a gateway of 0.4.0 at its own address, and loaded that gateway's page for a call. That page can't open the newer store, so she had no app and no call.

**Cause.** The page offered every other version's page alike.

**Fix.** It stays, keeps the call for the next gateway, and says that a private tab can call through this one.

**Tests.** `a walk-up page keeps its call where the gateway's own page could not start` in `phones/visits.test.js`. The tester's script opens no private tab, so it still fails. It could pass only if we erased her store.

**What failed.** The gateway's page would start under another origin, which has another store. A host name gets only instructions, and its plan gives no second port. So the same address was tried in its IPv6 form, `http://[::ffff:7f00:1]`, against a real gateway of 0.4.0. Chromium did not connect on a network with no IPv6, as a gateway's Wi-Fi is.
To set her store aside would leave it to a page that knows nothing of it, and to speak version 4 would put a second client in every phone's first load. `known_issue_a_walk_up_page_offers_a_way_to_call_at_a_gateway_of_0_4_0` shows what is left.

**Cost.** None is known.
