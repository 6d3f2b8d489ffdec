# A check from outside, kept in the repository

The last release was checked by a script that was thrown away. This one is in `checks/`, and [docs/internals/testing.md](../docs/internals/testing.md#the-check-from-outside) describes it.
A model that wrote none of the product wrote it.

## Why real apps

`harbor run` and the fault simulator drive the client library, and give every app its plan from the start. So neither runs the engine's database,
nor the moments in which apps and nodes hold different plans. All three faults that the check found were in those moments.

| fault | how it showed |
| --- | --- |
| A node that was killed in the 15 s before it took a plan up stayed on the old one, and went on trusting a revoked node | Four storms never ended. Its author had mended it meanwhile |
| A call from an app with the new plan went, by the node's old one, to a revoked dispatcher. They declined it, and it was never sent on | Four of eight storms. The story now makes that call on purpose |
| A dispatcher who was away while the key for calls changed declined the new enrolments, and showed colleagues' calls with no names | Three of seven storms |

Apps choose their own gateways, which would undo most cuts and moves. So the plan names no `apps` address, and each app is given one private port that the check leads to a node.

## What the check got wrong

The limit of 10 minutes for a step was set before the first run, and stands. The workload changed twice to fit it and CI's time.

- The first short form wiped disks under mail for a radio node. That passed after 344 s, as repair by radio waits five minutes. Only the long form does it now.
- One long run ended with a file for the radio node still unshown after 10 minutes. Repair of bulk by radio is documented to wait 50, so such files were left out. No run has waited that out.
- Texts then stood for up to 100 s on an idle channel. We suspected back-off from a dead neighbour, and sparing the radio node changed nothing. It was the hush after
  emergencies, which the chatter kept renewing. The radio act now comes before any emergency.
- Three rules were wrong about the interface. A mark is not among an app's changes. A name that comes late is on the conversation and not on the call. A long gap's line
  stands at the last of its places and not the first, which made one run at 3578884 report 25 breaches. The mended rule passed the same record.

Since then the radio act again has what those changes took out: it begins with an emergency and a file each way, and all its mail must come after the hush. That takes about 42 s.
Restored residents are no longer exempt from the rule on gaps. Files for the radio node still stay out of the chatter, where disks are wiped, as their repair still waits 50 minutes.
The wait for the trains' receipts stays, since an app that is closed can't be told of one.

## Trains, deputies and calls that nobody sees

A rule that never fires passes every check. So the story now waits for a node's count of `trains` to rise, and on LoRa for the bytes of a deputy's answer, which were given a name of their own for this.
Fuzzing had the same hole: the targets' channel had no deputies, and a debugger showed that no input reached them. On an SX1262's channel, 306 frames of the corpus did.

One run with the new acts never ended, and the check was at fault. A sender left the story with a receipt still on its way, and a later act waited for that. The act of trains now ends only once all its mail has receipts.

At 0d3dfb5, five long storms and three short ones passed, on seeds 301 to 305 and 311 to 313. They had about 32,000 messages and 930 faults. The long ones took 8 to 12 minutes on a busy machine.

| also at 0d3dfb5 | result |
| --- | --- |
| Upgrades from 0.1.0, 0.2.0 and 221bba6, with mail waiting | All 75 messages came once and in order, each time |
| All 14 fuzz targets, for 90 s each | No crash |
| 3,000 seeds of the fault simulator, from 20300001 | One failed, and does at 221bba6 too |
| The same with no early end to the calm | The same verdicts and times, in more CPU time |

In seed 20302978 a text of 2 KB is admitted at a gateway of 32 KiB that is full of mail for people who have left. Its submission is put off, and it is neither saved nor refused all day. With 64 KiB there the seed passes. It is not mended.

Three of the long storms and the runs on separate machines used a build from just before the phones' engine was rebuilt, which differs in nothing else. On it a walk-up phone could not call, which `checks/` can't see.

Two more fixes made a2af68b. There three long storms and three short ones passed (seeds 321 to 323 and 331 to 333), as did the upgrades from 0.2.0 and 221bba6, and 1,000 fault seeds from 20400001. Fuzzing and the separate machines were not repeated.

## On separate machines

At 3578884, on four virtual machines of 8 cores, `checks.machines` played both scenarios and the control at once. In 160 s all three machines of nodes lost power together
three times. One was cut off for 18 s and lost power meanwhile, one was frozen for 10 s, and one lost power alone. That one's disk was then emptied, in `repair` only.

| run, made once | sent | accepted | accepted and never shown | calls answered |
| --- | --- | --- | --- | --- |
| `custody` | 9,000 | 7,734 | 0 | |
| Its control, whose syncs do nothing | 9,000 | 7,740 | 7,740 | |
| `repair` | 9,000 | 9,000 | 0 | 150 of 150 |

What `custody` did not accept was written while its gateway was down, by senders who left 0.4 s later. These scenarios have no radios.

At 0d3dfb5 we added `trains`, which has a radio. The nodes had three machines of 2 cores, and the apps and the emulator one of 4. All three lost power together at 34, 137 and 165 s.
One was cut off for 20 s and lost power meanwhile, one was frozen for 10 s and later could not be heard for 12 s, and one lost power alone, with its disk emptied in `repair`.

| run, made once | sent | accepted | accepted and never shown | calls answered |
| --- | --- | --- | --- | --- |
| `custody` | 9,000 | 7,761 | 0 | |
| Its control | 9,000 | 7,758 | 7,164 | |
| `trains` | 9,000 | 7,752 | 0 | |
| `repair` | 9,000 | 9,000 | 0 | 150 of 150 |

One machine's gateways had sent 166 trains when we asked, 6 s before they lost power. The other two had restarted more lately, and had sent none since.
