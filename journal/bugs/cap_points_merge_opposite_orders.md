# An update's two points gave everyone both orders

**Found by** a later tester, which is a model, on real processes.

**How it showed.** An update had a block for each of two points inside the region, and everyone got both texts.

**Cause.** [The rule for epicentres](cap_update_at_epicentre_cancels.md) took in any update that drew only points.

**Fix.** It now holds only for points that are near no node.

**Tests.** The script of this name.

**Cost.** None.
