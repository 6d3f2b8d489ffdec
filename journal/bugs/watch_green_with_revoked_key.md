# The watch was green while a node might trust a revoked key

**Found by** a tester, which is a model, on real processes.

**How it showed.** A dispatcher was revoked while a node behind a daily link was out of reach. `watch --once` said "No trouble is known", and exited with 0.

**Cause.** The watch named dropped keys by comparing two plans. No gateway in reach still had the older one, and it then considered only revoked nodes. It never compared the operator's key.

**Fix.** With no older plan to compare, it says that the node may trust a revoked or replaced key, if any plan has ever dropped one. It also names the operator's old key.

**Tests.** `a_node_on_a_plan_that_no_gateway_has_may_still_trust_a_dropped_key` in `harbor-dashboard`, and the script.

**Cost.** In a region that has once dropped a key, the page is amber after any new plan until each node is known to run it.
