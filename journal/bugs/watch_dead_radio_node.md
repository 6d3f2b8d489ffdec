# The watch and a silent radio node

Two limits that the models who wrote the watch had listed. Neither has a fix, and this tells why.

**A dead radio node is not overdue for minutes.** A node that has died sends nothing, so it looks just like a live one until a frame that it owed has not come. Frames are lost, so one missing report proves little: at 5% loss, 600 nodes would raise 30 false alarms a turn.
It takes three turns, and turns are as short as 0.15% of the channel allows. [Using a node's whole slice](../health.md#finding-a-dead-radio-node-sooner) was tried, and took an idle channel to the edge of its limit. A probe costs two frames where a report costs one.
Meanwhile the page says "was up" with the report's age, and then "late", which is all that is known.

**Ten of 250 running nodes were overdue.** [That run](../health.md) had its fiber cut, and as many relays have only fiber. From any one side, a node behind a cut in its only link and a dead one give the same reports.
The watch now asks the other gateways, calls a node cut off where every way to it is silent too, and otherwise names both causes. `a_dead_node_differs_from_one_behind_it_and_the_cut_is_drawn` in `harbor-dashboard` shows that.
