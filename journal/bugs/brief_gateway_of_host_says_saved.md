# A host's gateway that came and went between two exchanges of plans said "saved"

**Found by** the model that made [an earlier fix](revoked_inland_gateway_says_saved.md), as what that had left.

**How it showed.** A neighbour added a gateway, and revoked it, before our operator next took its plan. An evacuee's app with our latest plan still attached to the stolen machine.

**Cause.** `treaty` looked for retired keys among those of the plan that it had kept. The neighbour's list has only hashes, so no other key could be named.

**Fix.** Our plan takes over the hashes themselves, and an app hashes a host's key to look it up. They are hashed once more and marked, so a neighbour can't void a key that our own plan trusts, and no county takes its own list back.

**Test.** The script of this name, which failed without the fix.

**Cost.** 8 bytes of the plan for each key that a neighbour has dropped in any role, as its list doesn't say which are nodes'. Apps of 0.5.0 don't heed them.
