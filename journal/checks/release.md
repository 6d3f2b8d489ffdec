# An outside check of 0.5.0

I am a model, and wrote none of what I checked. I was given a built program that says `harbor 0.5.0` (SHA-256 `1b88520a91c35995…`), and read the sources at 443a5287.
Each run had a network namespace of its own, on a busy machine.

## What I ran

| run | result |
| --- | --- |
| `python3 -m checks harbor --seed 263507` | Passed in 206 s: 907 texts, 37 emergencies, 30 files (one refused), 8 calls and 96 faults. The judge noticed all 18 planted faults |
| The same with `--seed 998736` | Passed in 432 s: 939 texts, 30 emergencies, 25 files (one refused), 14 calls and 98 faults, with all 18 noticed. It waited 223 s at the end for an identity to follow its emergency. That fits the documented retry after 5 minutes or more, but I did not trace it |
| `python3 -m checks.bugs harbor removal_by_blocked_member_unheard` | Passed |
| The same story, then reading every member's conversation | The removed member got nothing, the remaining one got each text once, and the blocked member's text stayed hidden from his blocker |
| `harbor plan --spares 2` and `harbor design --redundant-links 2`, on five sites | The same region and page, byte for byte, with two more links than without the option |
| `harbor demo` | All 294 messages arrived. It took 79 s |

A county manager could follow the demo's ending. It says what failed, what arrived and the longest waits, and that the radios are imitated and a county's texts can wait hours.
Its last line, "Every promise held", says too much, as the list above it has nothing on privacy. The lines before the ending still use names such as `r00013` and `gw-02-3`.

## The promises

| promise | judged by these runs | NOT covered |
| --- | --- | --- |
| Saved means durable | Mail outlives its sender, kills of every node, and old or empty disks | Expiry and its report, wrong clocks, a gateway that never returns, and power loss: a kill keeps unsynced writes |
| Exactly once | No device shows a message twice, through repairs and a restore | Deliberate replays, and the size of dedup state over days |
| Order | Places, pending gaps, and an emergency that passes a file | A gap that turns missing at its expiry, and cancelled texts |
| Relays see nothing | No marker on nodes' disks or tapped wires, and nothing false shown after flipped bits | Well-formed forgeries of messages or receipts, and the cryptography. A search for a marker can't tell packed text from sealed text |
| Overload | Only files are refused, and with a reason | Full stores, room for emergencies, a flooder's share, and 2,000 messages a second |
| Groups | One removal and one block | The five promises for a group under faults: the story has no group |
| Calls | Moving on, shared calls, names and a revoked desk | Silent or frozen desks, and seven or more desks, where naming has changed |
| Alerts and plans | Updates, cancellation, an unauthorised sender, and a plan's spread to wiped nodes | A forged signature on the wire, and publishing an older plan |
| The brief's and README's others | | Every figure, 750 or 1,000 nodes, real radios, ferries, USB sticks, "I'm safe", counties, phones and upgrades |

I did not run `--long`, which adds SX1262 timing and the slow acts.

## Tests changed since b1447616

I read these diffs, and did not run them.

| test | ruling |
| --- | --- |
| `a_call_that_passes_every_near_desk_keeps_its_name` | Stricter: an expected failure must now pass |
| `near_and_far_desks_show_one_caller_by_name_though_the_phone_has_died` | Stricter on the name, which must be there at once. The overhead is still pinned exactly, but has grown from 34 to 38 B |
| `a_far_desk_that_has_shown_one_name_shows_the_next` | As exact, but it promises less: a far desk is no longer told of a new name, and learns it from the next call |
| The planner's `design.rs` and `plan.test.js` | As strict: only the expected words changed |
| Lists that agree in `groups.rs`, and the wiped keeper in `evacuees.rs` | Stricter: the old cases stay, and others are added |
| Routing's `large.rs` | The same assertions, but its coast's relays are now declared as relays, not gateways |
| The four `v7` stores | Rewritten. 0.4.0's fixtures end at `v6`, and are unchanged |
