# A host's revoked gateway said "saved"

A tester, which is a model, found it. Her own plan listed the stolen gateway as revoked, and her app attached there all the same.

**Cause.** A host's gateway was checked only against the plan that it served itself.

**Fix.** Every identity on the device refuses a key that her own plan voids, and ends a link to one as that plan comes. The first try ended only the visitor's link, which the test caught. Gateways away from the border were [added later](revoked_inland_gateway_says_saved.md).

**Test.** `checks/bugs` has the script `revoked_host_gateway_says_saved`, which fails on 0.5.0. In the engine's `tests/travels`, see `no_identity_of_hers_uses_a_hosts_gateway_that_her_own_plan_revokes`.
