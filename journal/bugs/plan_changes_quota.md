# A new `storage_mib` was ignored

**Found by** the testers `core` and `operator`, both models.

**How it showed.** An operator raised a full gateway's quota. The node took up the plan, went on refusing, and listed nothing.

**Cause.** The store read its quota only at a start.

**Fix.** A new plan sets it. A lower quota drops nothing: the store takes no more until it is within it.

**Tests.** `a_store_too_full_for_texts_is_listed_until_a_plan_raises_its_quota` in `node/daemon/tests/node/disks.rs`, and the script of this name.

**Cost.** None. The number of residents that a node keeps on disk still follows the quota at its start.
