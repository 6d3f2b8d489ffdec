# A host's stolen gateway away from the border still said "saved"

**Found by** the model that made [an earlier fix](revoked_host_gateway_says_saved.md), as what that had left.

**How it showed.** A neighbour revoked an inland gateway, and our operator took that plan. An evacuee's app, with our latest plan, still attached there.

**Cause.** Our plan voided only the keys of guests.

**Fix.** `treaty` voids every node key that the neighbour has retired since the plan that the folder kept.

**Tests.** The script of this name, which failed without the fix.

**What failed.** Nothing else was tried.

**Cost.** 8 bytes of the plan for each key that a neighbour revokes or renews.

**What was left.** [A gateway that was both added and revoked between two exchanges](brief_gateway_of_host_says_saved.md). The fix for that has replaced this one.
