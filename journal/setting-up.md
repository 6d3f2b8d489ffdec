# Setting a region up without traps

Models that tried the tools as an operator would found three faults that needed a decision.

## A desk that a region file lacks

Signing an older region file voided a dispatcher's key for good, as nodes take a plan only if it retires every key that it drops.

| option | result |
| --- | --- |
| Refuse to sign without a revocation | Not built. It would break scripts that delete a table or replace a card, as the manual allowed |
| Void only what was published | Not built. The operator's folder can't know what was published |
| Drop the key with no record | Not built. A restored backup could then list an alerter again unnoticed |
| **Record an absence** | Chosen |

An absence is a hash of the key, its role and the count of its earlier absences. It goes into the plan's list of retired keys, so the format is unchanged, and it matches no key. A plan from a folder that never knew of it lacks it, and is refused. Without the count, a backup from between two absences would pass.
The cost is that deleting a table no longer shuts a key out for ever, so `sign` warns of it.

A node's `revoked = true` names that node, so it still voided its key, even in an old file from before the node was reinstated. [The check that followed](checks/operator.md) mended that.

## Antennas

Power belongs to a channel and an antenna to a site. A power for each modem would have needed a new format of plan, and would give links that work one way. So the antenna stays out of the plan, and the strongest member sets a channel's power.
The new rules are in the audit and not in the parser, so that nodes and the lab load all that they did. The planner's default of 3 dBi less 1 dB of cable is just under a dipole, so it keeps Europe's 14 dBm. By the planner's model, 11 dBm for a 6 dBi antenna would cost 18% of the range.

## A verdict that turned on the seed

A village of 510 sends about 6 emergencies by radio in a storm, so its p99 was the slowest one. In 0.4.0, seeds 1 to 30 gave 0.7 to 11.9 s against a test of 5 s, and 21 of them passed. The village should fail.

The planner now pools storms until Wald's sequential test tells 0.3% of late emergencies from 2.5%. The same seeds give 7 to 11.9 s from 5 to 8 storms, and all fail. The further storms are the same for every seed, so those 30 runs are not independent. Adding emergencies to one storm was ruled out untried, as they would contend with each other.

The first version allowed 64 whole storms, and the planner's tests took 305 s on a busy machine. Networks that pass cost the most, as that takes 206 timely emergencies to show. Three limits followed, which were not measured apart: a few emergencies will do if all are far inside the test, a further storm ends once its texts are through, and the messages played are capped.

The first of those was wrong, and is gone. A faster design for the same village passed on four of six seeds from one to three lucky storms, where over 20 storms rejected it. Without the short cut, eight seeds give one plan. The planner's tests took 141 s against 114 s, both on a busy machine.
The sample county with `--spares 5` took 212 s of CPU in a debug build, against 78 s for the release build of 0.4.0. It simulated six designs in place of two.

The seven counties of the manual now take 66 to 168 s on a busy machine, where the manual had 26 to 90 s. Three of them reach the cap with the verdict still open, and say so.
