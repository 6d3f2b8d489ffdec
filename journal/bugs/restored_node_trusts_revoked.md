# A restored node handed mail to a revoked one

**Found by** a tester, which is a model, on real processes.

**How it showed.** A backup was copied over a stopped node's data folder. The node ran the backup's plan for 15 s, let a stolen node in, and handed it a waiting text.

**Cause.** The backup overwrote the node's only copy of the plan that it starts on. [wiped_node_forgets_revocation](wiped_node_forgets_revocation.md) has the fix, its test and its cost.
