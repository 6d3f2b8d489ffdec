# A restored gateway sounded a cancelled order

**Found by** a tester, which is a model. A gateway with no neighbour lost its data folder and was restored. It had the old order, and lacked the warning that followed.

**Cause.** Alerts were kept only in the data folder.

**Fix.** The live alerts are also kept in `node.alerts`, under a new name at each change, and taken in at each start. The copy is written beside the store's sync, and the app's answer doesn't wait for it.

**Test.** The script of this name.
