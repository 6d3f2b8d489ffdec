# The live map's ring could be gone before anyone saw it

**Found by** the browser test of the live map, which failed once on a very busy machine.

**How it showed.** A click on a node's name showed no ring.

**Cause.** The ring was an animation of 4 s on one element. A stall outlasts that, and a redraw may replace the element. We did not find which of the two had happened.

**Fix.** A style rule marks the node until another is looked for, as in the report.

**Tests.** `the live map outlasts failed requests, and shows faults that nobody scripted`, which is unchanged.

**Cost.** None.
