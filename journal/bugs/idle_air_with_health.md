# The limit on idle air was doubled when health reports came

**Found by** a model that read the tests' history. **It is no fault.**

**What changed.** `an_idle_region_leaves_the_radios_silent_through_a_cut` allowed 3.6 s of air. When the simulator began to play health reports, it gained a second case with 7.2 s.

**The trace.** The first case is unchanged, with the same limit, and its two channels take 1.3 and 1.6 s. With health on they take 4.8 and 6.2 s. So all of the difference is the reports, which real nodes were already sending.

**Why they can't go.** A dead radio node and a silent one look the same, so the watch can find one only if live ones speak. Fitting into 3.6 s would take under half as many reports, and a dead node would be found [that much later](../health.md#finding-a-dead-radio-node-sooner).
