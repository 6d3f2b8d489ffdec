# A walk-up page sent its caller to a page that could not start

**Found by** a tester, which is a model, on real processes.

**How it showed.** A walk-up page met a gateway of 0.4.0 at its own address, and loaded that gateway's page for a call. That page can't open the newer store, so she had no app and no call.

**Cause.** The page offered every other version's page alike.

**Fix.** It stays, keeps the call for the next gateway, and says that a private tab can call through this one.

**Tests.** `a walk-up page keeps its call where the gateway's own page could not start` in `phones/visits.test.js`. The tester's script opens no private tab, so it still fails. It could pass only if we erased her store.

**What failed.** Nothing else was tried.

**Cost.** None is known.
