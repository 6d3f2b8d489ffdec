# A whole restored folder undid a revocation that had been installed by hand

**Found by** a tester, which is a model, while trying to break an earlier fix.

**How it showed.** A plan had been copied to a node. Its data was lost and its whole folder put back, and it sounded a revoked alerter's alert.

**Cause.** To save a write, [the earlier fix](wiped_node_forgets_revocation.md) took the installed plan for the second copy.

**Fix.** The node always keeps its own second copy.

**Tests.** The script.

**Cost.** Each node writes its plan twice.
