# An outside check of 0.5.0

I am a model. I checked a072e0e5, in an optimised debug build, with each run in a network namespace of its own on a busy machine. **Every promise held in every run of the check.**
I wrote none of the product but [one fix to groups](eased-tests.md), and I added the group to the check's story.

## What I ran

`python3 -m checks` records what twelve real apps send and get back, while eight real nodes are killed, paused, cut off, rolled back and wiped. The long form also destroys one. All seeds but 1 were fresh.
In each run the judge noticed all 20 faults that were then planted in its record, and one file was refused.

| commit | form and seed | time, s | texts | copies of posts | emergencies | files | calls | faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a072e0e5 | Long, 648207 | 541 | 5,946 | 645 | 57 | 31 | 33 | 157 |
| a072e0e5 | Short, 219853 | 238 | 1,223 | 156 | 60 | 43 | 22 | 96 |
| b851eca6 | Long, 905113 | 646 | 5,900 | 648 | 73 | 32 | 45 | 156 |
| b851eca6 | Short, 377461 | 236 | 1,165 | 162 | 57 | 31 | 23 | 97 |
| Earlier builds | Long, 730219 | 676 | 5,963 | 654 | 72 | 32 | 41 | 158 |
| | Short, 1 | 223 | 973 | 168 | 39 | 23 | 13 | 97 |
| | Short, 481516 | 268 | 1,193 | 153 | 54 | 37 | 24 | 96 |

On a072e0e5 I also ran the 11 scripts that are named below, and two of [my random stories](mixed-faults.md) with three counties. All passed.

## The promises

These are the brief's, and those of [promises.md](../../docs/reference/promises.md).

| promise | judged in the record | covered otherwise | not covered |
| --- | --- | --- | --- |
| Saved means durable | Mail outlives its sender, and kills of every node. "Delivered" never comes before the recipient has it | `power_loss_after_saved`, `power_loss_after_commands`, `failed_sync_counts_as_saved`, and `import_after_older_file` for a USB stick | Torn writes |
| It outlives any one disk or gateway | A gateway is rolled back, wiped and destroyed while the sender is away | Full disks and a destroyed county, in the random stories | A node with no link, and the limit of 250 ms |
| Expiry is reported, and no wrong clock brings it early | Nothing expires early | Wrong clocks in the random stories. `full_disk_expires_saved_mail`, `restarts_stop_ageing` and `corrected_clocks_expire_text` | A whole lifetime under load |
| Exactly once | No device shows a message twice, through repairs and a restore | `shown_again_after_restore` | Deliberate replays, and the size of dedup state over days |
| Order | Places, pending gaps, cancelled texts, and an emergency that passes a file | `elsewhere_gap_never_missing`, and replaced check-ins in the random stories | |
| Relays see nothing | No marker is on nodes' disks or tapped wires, and nothing false is shown after flipped bits | | Well-formed forgeries, the air, and the cryptography. A search for a marker can't tell packed text from sealed text |
| Overload | Only files are refused, and with a reason | `eleventh_emergency_refused` and `call_stuck_at_full_gateway` | A flooder's share of the air, and 2,000 messages a second |
| Groups | Changes that cross end in one list. Each copy of a post is judged as a message is, and a removed member gets none | Blocks and restores, in the random stories | More than six members. [With a block](eased-tests.md), lists can stay apart |
| Calls | Moving on from dark, silent and frozen desks, two who take one call, names, and a revoked desk | | Seven or more desks |
| Alerts | Updates, cancellation, and an unauthorised sender | | A forged signature on the wire |
| Plans | A plan spreads to every app, and to wiped nodes | | Publishing an older plan |

I checked no figure, no large region, no real radio and no phone.

## Tests changed between b1447616 and 443a5287

An earlier model read these diffs, and did not run them. [Later changes](eased-tests.md) have their own entry.

| test | ruling |
| --- | --- |
| `a_call_that_passes_every_near_desk_keeps_its_name` | Stricter: an expected failure must now pass |
| `near_and_far_desks_show_one_caller_by_name_though_the_phone_has_died` | Stricter on the name, which must be there at once. The overhead is still pinned exactly, but has grown from 34 to 38 B |
| `a_far_desk_that_has_shown_one_name_shows_the_next` | As exact, but it promises less: a far desk is no longer told of a new name, and learns it from the next call |
| The planner's `design.rs` and `plan.test.js` | As strict: only the expected words changed |
| Lists that agree in `groups.rs`, and the wiped keeper in `evacuees.rs` | Stricter: the old cases stay, and others are added |
| Routing's `large.rs` | The same assertions, but its coast's relays are now declared as relays, not gateways |
| The four `v7` stores | Rewritten. 0.4.0's fixtures end at `v6`, and are unchanged |
