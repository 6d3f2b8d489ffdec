# Counties that joined one after another could not reach each other

**Found by** a tester, which is a model, on real processes.

**How it showed.** Four counties in a line signed in pairs, as the guide says. Mail from the first to the last never arrived.

**Cause.** The first county's sketch of the second was older than the second's next border, and the chart counted a border only if both sides stated it.

**Fix.** A county's word now counts for mail that enters it, as that lets nobody claim a way to a third county. Its word for mail that leaves it counts only if no confirmed borders join the two. Where a confirmed way exists, either comes after it.

**Tests.** `borders.rs` in `harbor-node`, and the script. One test shows that a claimed border still draws no mail from a known way.

**What failed.** We first thought of counting every claimed border as a last resort. That would let a liar draw a lost county's mail away from its refuge.

**Cost.** A county can draw mail for one to which the plan shows no other way.

**What is left.** A second way, whose far side's sketch is older than its border, is unknown until the operator takes that county's newer plan.
