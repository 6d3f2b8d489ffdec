# A truck with no timetable

## The problem

A model that tried 0.6.0 as a county's engineer put a node on a truck between a town and a cut-off valley. With no timetable on its links, a round trip brought the emergency and left the text. The router takes a link that is down to be gone, so the valley's gateway kept the text as the town's heir. `truck_leaves_texts_behind` shows it.

## The options

Only the last was built, so the others have no numbers.

| option | why not |
| --- | --- |
| Learn windows from past visits, and give them to the router | Custody would pass on a guess. A truck that never returns would hold the only live copy, and every node would need news of a guessed timetable |
| Have nodes send spares whose target is the truck | It would reuse the links' queues and resumption. But mail that waits in vain goes back to its keeper, which is the valley, so each rule for mailboxes would need an exception |
| Have the truck run `export` and `import` by itself | A stick's files are sealed for one importer and are opaque. Each look at a stop would copy everything again, and the truck could not say what it carries |
| **The truck asks for a list, and fetches what it lacks as inert records** | Chosen. Nodes remember nothing, and no rule of custody changes |

## Details that mattered

- A setting in the plan would have been one more thing for an operator to know. A node tells that it moves because its links are up in turn. A new stop replaces any with which it shares a neighbour, so a mast that comes back with half of its links stays one stop.
- A copy that is taken into custody at once is sent straight back, as the valley is the town's heir. So cargo is a record of its own until the truck is where it can go on.
- An heir keeps its copy until it expires, as no receipt passes it. The truck therefore remembers for 6 hours what it has delivered.
- One question is out at a time, with at most 16 KiB in its answer. That is under 1.6 MB/s at a round trip of 10 ms, and it was not measured on real Wi-Fi.

## Saying that a node is a vehicle

A truck needs no setting to carry mail, but its Wi-Fi links made one island of all its stops. In a simulated county, the checker then took 94% of the mail for local, and a truck that was a gateway could be an heir. Islands and heirs must be the same at every node, so they can come only from the plan, where a truck looks like any gateway with two Wi-Fi links. So the plan may now say `vehicle = true`.

## Three weeks

`harbor scenario weeks --nodes 50 --seed 2` has 61 nodes and 237 residents, and its nodes go dark 224 times. With `--modem sx1262` it took 31 minutes of one core, before trucks could be marked as vehicles. All five promises held. Of 57,631 accepted messages 57,630 were shown, all 221 calls were answered, and 79 sends were refused for overload, none of them an emergency. The checker counted 85 texts as stalled, which I have not traced.

The one text that was never shown was reported expired. It was for the valley, from a district that only one truck serves. That truck was wrecked, and its successor needed a round to learn its stops. The other truck's depot was within radio reach all the while, but mail does not travel towards a truck that has no timetable.

Seed 3, with the trucks marked, also kept all five promises. It showed 57,365 of 57,366 messages, answered all 237 calls, refused 26 sends, and stalled no text. Its one expired text went between the same two districts, in the same days. The slowest call took 17 hours, and the slowest emergency text 63.

The terminal's link is in the simulated plan from the start, and dead until its day, when a new plan is published.
