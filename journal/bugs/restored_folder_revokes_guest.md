# After a restore, a treaty with one county closed the border with another

**Found by** a tester, which is a model, on real processes.

**How it showed.** The folder was restored from before a neighbour built its border node. `treaty` with a third county revoked that guest in silence, and the neighbour's latest plan didn't undo it.

**Cause.** `treaty` brought every guest into line with the folder's kept plan of its county, which was now older than the region.

**Fix.** A kept plan only fills in guests that have no key yet. Only a plan that the operator gives changes or revokes one.

**Tests.** The script.

**Cost.** None.
