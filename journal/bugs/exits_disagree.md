# Two nodes passed a text to and fro for 34 hours

**Found by** the fault simulator. A tester, which is a model, traced it.

**How it showed.** In trial 103100080 a radio node and a gateway each chose an exit that lay behind the other. The trial settled after 37.4 hours.

**Cause.** A node takes only an exit that is nearer to the target than the bundle has yet been. The air dropped that distance until the third border, on the belief that a loop needs three borders. It needs none.

**Fix.** `Router::trail_for_air` carries the distance within a county whenever the next node's own is greater. Otherwise that node works out the same limit, so nothing is lost.

**Tests.** `exits.rs` in `harbor-faults` plays the trial.

**Cost.** A number in the bundle's header, on hops by radio that lead away from its target. Always carrying it also passes the trial, and would cost that on every hop.

**What is left.** Two nodes that know of different faults can still pass a bundle back and forth, ever more slowly, until the news reaches one of them.
