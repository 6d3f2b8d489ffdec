# A newcomer whose phone could not store an identity had no way to call

**Found by** a tester, which is a model, on real processes.

**How it showed.** Firefox had room to open the store, and none for the identity. The page stayed on its first form, which has no **Emergency** button.

**Cause.** The temporary identity began only when a call could not be stored.

**Fix.** It also begins when the identity can't be, under the name and home that she typed.

**Tests.** `phones/full-newcomer.test.js`, which is the tester's script.

**Cost.** None.
