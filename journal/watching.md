# Pages that stay true when a node dies

Testers, who were models, used the operator's pages while nodes died. The watch said that no emergency waited beside a stuck call, the live map's backlog drained while 1,585 bundles were held, and the report blamed a channel for a dead relay.

## What counts as waiting

A node that is cut off becomes the heir of every home beyond the cut, so their mail moves from its queues to its mailboxes. Every page counted queues.

| option | why, or why not |
| --- | --- |
| Add only mail whose home is elsewhere | It misses a home that holds mail for an evacuee whom it can't reach, and a call at a desk whose app is off |
| Count the whole store | An origin keeps a copy until the receipt, so each message on its way counts twice |
| **Queues and mailboxes, but no spare copies** | One sum in the index's census, so no page can disagree with another. Mail for a phone that is off counts too |

The planner ranks channels by the queues behind them, so it keeps the old count, as does the span over which airtime is recorded.
A health report rounds counts to 4% to fit a byte, which turns 1,585 into 1,593. Exact counts follow on lasting links only: at most 17 more bytes a report there, and none on the air.

## Why mail waited

| option | why, or why not |
| --- | --- |
| The district's fullest channel, but only during the wait | It still blames a channel that the message had no use for, and never names a node |
| Every fault that overlaps the wait | `storm-crashes` has one every 2 s |
| Have nodes trace each bundle | It would be exact, but nodes log nothing for a message, on purpose |
| **Search for the quickest way, with and without the faults** | It needs only the timeline and the summary |

Only the last was built. One search is not enough: with the fiber cut and the only radio relay dead, it names whichever is mended first. So there are four, with all faults, no dead nodes, no cuts, and neither.
Twelve messages a row keep the whole report at 1.2 s for `storm-crashes` on 250 nodes, where each traced message had a cause. In `hidden-terminals` all six rows name the cut and leave some waits unexplained, perhaps as the summary doesn't say when frames collided.
The first version took an expired message to wait until the run's end, and so could blame what came long after it had gone.

## Naming a dead node

Shorter patience would cost false alarms, and more reports would cost air. But neighbours already report a lost link within 5 s. The watch now walks the links from the gateway that it asked, believing only the near end of each, and whatever it can't reach is named at once: after 1.3 s in one trial, against 3 minutes.
At first that called running nodes unreachable for about 4 s after a start, as links brought reports before their own nodes had said that they were up. In its first minute, a node's word now counts only against an earlier one from the far end.
The same walk says which gateway hears the most. Counting recent reports did not, as a gateway that has just been cut off still has them all.

Old news is no longer trouble. On the sample county's one-channel draft, simulated for 24 hours, a gateway took 174 minutes to hear its last node, and then had one node overdue for one minute. On the planned county it took 12 minutes, with none overdue. So a node that is not yet heard makes the page amber, and a far node's silence turns red only after 12 hours.

## Output that never waits

`tracing-appender` has such a writer for logs, but a supervisor's reports and the demo's story need one too, and after a long pause the newest lines are the ones worth keeping. Making standard error non-blocking would change it for the shell as well.
So one small queue with a thread serves all three. The status port, the apps' sockets, links, modems and the desktop app's sessions were read, and each already has a task of its own. A stick's command that is paused holds up only the next such command, until a timeout of 120 s.

## A rival that can't be heard

A node now sends its 10-byte proof unasked. On a timer, that broke the silence of idle radios. Sent 20 s after the node's own last frame, it made a test of twelve busy senders miss its limit. Sent after 5 s of silence on the channel, no alarm came, as the two ends of an exchange were then due at the same moment. It now follows other traffic, in a lull, in the order of the members.
