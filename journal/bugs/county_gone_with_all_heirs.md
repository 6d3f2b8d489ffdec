# Mail doesn't find an evacuee whose county has gone with all its heirs

**Found by** the fault simulator, with seed 820093, borders and splits. It is fixed.

**How it shows.** An emergency is never shown, though its reader is attached two counties away, and a way leads there. It waits at its origin until it expires.

**Cause.** Her county had one gateway and one neighbour. That gateway is destroyed, and so is the neighbour's only node at that border, which was its only heir. Her mail and her shelter's notes both stop in that neighbour, here at the same node. A node that is no heir reads no note that is bound elsewhere, and stands in only for those whom its own links reach.

**What we first thought.** Every standing node of a neighbour must agree on a last heir, as the nodes of one county do by distance. It would also be the heir during any cut of that border, so it changes what an ordinary cut costs. Having each node read the notes that wait there would cure this trial, but not one in which mail and notes stop at different nodes. The trial was found too late to build and measure either, so neither was tried.

**Fix.** [The dead heir's own heir stands in](../one-target.md).

**Test.** The trial is in `crates/lab/faults/tests/stranded`.
