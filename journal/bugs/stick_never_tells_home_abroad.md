# No stick brought mail to another county's evacuee who came to a shelter after its cut

**Found by** a tester, which is a model, on real processes.

**How it showed.** Four round trips carried nothing.

**Cause.** A stick took no notes for homes abroad.

**Fix.** It takes her proof to a node at the border, which reads it and sends it on.

**Tests.** The same as for [a dead border](stick_trusts_dead_border.md), and the script.

**Cost.** About 110 bytes on the stick for each such visitor and border node.
