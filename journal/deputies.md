# Carrying on without the office

## The problem

A model tried release 0.6.0 as a county's engineer would after a hurricane. A satellite terminal took six undocumented steps and the operator's key. No command read a region file back from a plan. Recovery with the spare key dropped every desk that was listed after that key was made, and the guide made the key first.

## What a deputy signs

These options were reasoned through, and only the last was built.

| option | why not |
| --- | --- |
| The deputy signs a whole plan, and nodes check the difference | A node that lacks the earlier plan has nothing to compare it with, and nor has a new app. The deputy also can't work out the key for calls. |
| Additions that name no plan, which nodes merge as a set | Plans spread as differences between serials, so one serial must mean one file. A set has no such number. |
| Additions follow the operator's signature, each signed over all before it | Chosen. The file alone proves that nothing else changed, and an addition spreads like any small change. |

**The serial.** My first thought was the time of signing, as for the operator. A stolen key could then take the last second of its term, and outrank the plan that dismisses it for months. Adding one each time would give two deputies the same serial, and their nodes would never exchange plans. So each addition adds 1 to 64, drawn from its signature. Two that are made side by side still collide one time in 64, until either deputy or the operator signs again.

**The term.** A date inside the addition is only the signer's word, so a node's own clock must judge. If every node did, one that was off past the term would refuse what all its neighbours run. So only the node at which a plan enters the network looks at its clock. A node whose clock is far behind can still let a lapsed key in, and only dismissing the deputy ends that.

**An operator who has not heard.** Letting her plan win would cut off a valley in silence. Nodes refuse it, as they do a plan from a restored backup, unless it dismisses that deputy.

## Desks after a flood

The flood and `lost_folder_keeps_thiefs_desk` give the program the same inputs: a spare key that lists no desk, and a plan that has one. I looked for evidence that parts them. Having `sign` update the spare key's file fails, as that file should be offline, and a thief who can reach it would be listed too. Only the operator knows, so `harbor region recover` names the keys in doubt and asks for `--destroyed` or `--stolen`. `replace-key` still assumes a thief, and points to that command.

## An idle metered link

Release 0.6.0 spent about 20 MB a day between two nodes, nearly all on a heartbeat each second. Health reports add about 20 bytes a minute for each node of the region, so 750 nodes would double that.

A slow heartbeat alone would hide a cut from waiting mail for as long. A short timeout on answers would take a slow disk for a cut. So an end beats each second while it owes an answer or has just been sent something, and otherwise every 20 s, and the sender's deadline runs from when its transfer should have arrived.

Health records that are no news cross in one batch, at most every two minutes, and less often by a second for each node past 120. They carry a bit that lengthens the patience of whoever gets them. For a minute and a half after any link changes, batches go every 30 s. Otherwise nodes whose records had come by a fiber that is now cut would seem overdue.

| real nodes on loopback, IP bytes both ways | 0.6.0 | now |
| --- | --- | --- |
| Two, for a minute soon after their start (`idle_satellite_link_spends_data`) | about 20 MB a day | 4.9 |
| 5 beyond the link and 35 before it, for four minutes | 24.2 | 2.3 |

Those 40 started together, so their reports shared packets, which flatters 0.6.0. The two changes were not measured apart on real nodes. By arithmetic the heartbeats fall from 18 MB to 0.9. In `crates/node/health/tests/metered.rs`, the health of 300 nodes takes under 3 MB.
