# A deaf modem with no mail of its own is not reset for minutes

**Found by** a tester, which is a model, on real processes.

**How it showed.** A receiver hung while an emergency was on its way to that node. In about half of the runs it was not reset within five minutes, also under 0.5.0.

**Cause.** A node finds its deafness by eight frames with none heard, and an idle node sends ever more seldom.

**It is open,** and no fix has been tried. A node could probe a neighbour when it has heard nothing for some minutes, which costs airtime on every quiet channel. Its script is expected to fail.
