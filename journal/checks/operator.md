# A check of the operator's tools

The tester was a model that wrote none of these tools. It followed the operator's guide up to the first alert on the sample county, with 38 real processes. It then killed and restarted the hub, froze another node, and compared the watch with each node's metrics.
It also simulated the county's drill with two deaths, printed the plan, ran three nodes on mixed IPv6 and IPv4 addresses, and planned six times with mixed antennas. The 15 scripts of the reported bugs passed, with their controls.

## What it found

Each has a test that fails on the code before it.

| fault | fix |
| --- | --- |
| An old region file voided the new key of a reinstated node | Each revocation has a number, and the folder notes those that it has carried out |
| A new kit deleted or replaced the last copy of a key | It keeps its own node's, and refuses to replace another's |
| A running region that the new radio rules refuse could not sign a revocation | A fault that the running plan has too is a warning, until the radios change |
| A folder from before an `--overrule` voided a dispatcher who was only left out | A noted absence is no revocation there either |
| After a card was replaced, `sign` advised `revoke`, which would have voided the new key | It prints the old key, and where to list it |
| Revoking a desk left its key an alerter's in silence, and the guide lists each desk as both | `revoke` says so |
| Nothing fed the watchdog while the store was read, so a start of over two minutes would be killed each time | A thread feeds it during the start |
| For 15 s after `publish`, the watch said that the plan was not published | Gateways also say which plan they hold |
| The report blamed a channel for all the time between its first and last burst | Only the time that it was full counts |
| One antenna of 12 dBi anywhere shortened every new hop, which left 200 residents unconnected | A pair's hop keeps its range, as the antenna gains what the power loses |
| On paper, the labels of channels had one letter a line, over seven pages | The bars leave them room |
| An import named no row for a bad host, and only the first for a mistyped neighbour | It names each |

Three other ways to know an old revocation were ruled out unbuilt. Naming the key needs the folder, which `revoke` is not given. A date would trust the laptop's clock.
A mark in the signed plan would make nodes refuse a restored folder that revokes the same node again. The cost of the choice is that a folder from before the revocation knows nothing of it, and `sign` then only says which key it voids.

## What held

- The watch named the dead hub and the frozen node, with their links. Its counts lagged the nodes' by the age of their reports, which it shows.
- A dispatcher who is left out holds no key for later calls, across an overruling, a restored folder and a second absence. Once listed again, she can open the calls that waited meanwhile, as any new dispatcher can.
- Every plan that was written was lawful. A whole new design still takes the region's strongest antenna for all of its channels, which is safe and can cost range.
- The report has no words for a link that is merely slow. By reading, it then says that nothing accounts for the wait.
- The sample county's plan took 125 s of CPU, against 52 s in 0.4.0, in one run each on a busy machine. The planner's 16 tests took 355 s of CPU, which is three minutes on two cores.

## What was closed afterwards

Another model closed the three faults that this check left. Each has a test that failed before.

- **An old file and an older folder.** A restored folder gets only the plan from the network, so the plan now lists the revocations that were carried out, and the folder's own list is gone. Nodes don't compare those lists, which answers the objection above.
  Marking only at a reinstatement would have needed no new format. It was ruled out, as the folder that reinstates may itself never have seen the revocation's number.
- **A slow link.** No run records a link's queue, so the report replays it from the link's rate and a sample of 500 messages, and only where all of the run's mail could fill that link. It also names a hop that is slow by its delay or its rate alone.
- **Mixed antennas.** Each channel of a design has the power that its own strongest antenna allows. Before, one antenna of 15 dBi at the end of a chain of 8 km hops cut off all three other sites.

## Rulings

The proof about a desk that release 0.3.0 dropped had a hole. Dropping a desk starts a new generation of the key for calls, so its two stories had different plans. It holds once the second story drops someone else. No flaw was found in the proof about a plain KISS modem.

The changed tests of signing, of the planner and of a rival on the air are as strict as before. The test of a one-hour cut no longer compares photos or the score with a longer cut's, which is right, as both turn on the cut's length.
The Pi's client isolation, its log and its unit are tested only as files, as there was no Pi and no systemd.
