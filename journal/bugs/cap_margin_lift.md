# A partial cancellation reached a gateway that was near the part that stayed warned

Found by the tester `shifts`, a model. It is what [the last fix](cap_cancel_next_county.md) left.

**How it showed.** A gateway inside the cancelled part, and 1 km from the rest, was told that the warning was over. Its residents may live in the rest.

**Cause.** A record kept the nodes of a message, and not its outline, so nothing could tell what was near the remainder.

**Fix.** A record keeps which cells of 100 m its outline covers within 2 km of each gateway (`engine/cap/cover.rs`). A warning is lifted at a gateway once all the incident's cancellations together cover its cells there.
A cancellation is drawn 25 m wider than a warning, so that none of the edge that they share is left. A warning with no outline is lifted at the gateways inside the cancellation.

**What was rejected.** Keeping outlines and clipping them. One may have a million points, and every later file would read them all.

**Tests.** `a_gateway_stays_warned_until_cancellations_leave_nothing_within_two_kilometres` in the engine's `cap_incidents.rs`, and the script.

**Cost.** Up to about 500 bytes of memo for each gateway that a message is near. A cancellation that is drawn smaller than its warning leaves the gateways along the edge warned, and the command says so.
