# What a closed app costs

## The problem

Only a sender's app could release her gateway's copy. In `lost-homes`, where half of the apps close for good, repair was 52% of the bytes on the air. In `pockets` a phone also leaves a copy at each gateway that it passes.
A count of repairs by cause showed a second source: a closed *recipient* is silent too, and got each text again at 5, 10, 20 and 40 minutes.

## What each change gained

These are single runs on `grid` and `sx1262`, seed 801. Each row adds to those above, and the changes within a row were not measured apart. The small stories are from `harbor scenario --nodes 72`, with 3,000 residents in `lost-homes` and 1,000 in `pockets`.

| change | small `lost-homes`: repair, kB | whole `lost-homes`: repair's share, and air | small `pockets`: air |
| --- | --- | --- | --- |
| Before | 2,408 | 0.52, 94,815 s | 12,522 s, and its control 7,054 s |
| A foreseen receipt releases the copies, and a home passes releases on | 675 | 0.29, 28,337 s | 11,454 s |
| Probes wait as long as receipts lately have, and then for hours. A copy that was only brought by rests. A passing phone makes no offer | 498 | | 10,622 s |
| One probe for a mailbox | 370, against 463, both to 20,000 s | | |
| A loss is no evidence against a copy that had crossed, or that a mirror has. A receipt names no place on its writer's own island | 111, to 20,000 s | 0.109, 20,494 s | 10,554 s |
| A probe's loss is no evidence either. This row also has other work on headers and queues | | 0.087, 18,241 s | 10,439 s, and its control 6,864 s |

On fresh seeds 7001 to 7003, repair's share in `lost-homes` is 0.091, 0.090 and 0.072, with nothing unshown. In `real-storm` 801 nothing is unshown, and repair is still 0.23 of the bytes. That was not traced.

## Foreseen receipts

This builds on the trial `FORESEE` of the storm study. That kept the copies and silenced them for half their lives. Here the receipt releases them, since only the two residents can make it, and so a restart forgets no answer.
The app also foresees receipts for a run after a photo or an emergency, and a new contact's first.

Two other designs were ruled out by reasoning. The node could read a receipt's clear header, which would catch every form, but anyone could then silence a repair with junk. Or a receipt could carry two more bytes for the node to check, which every receipt would pay for on the air.
The study had already shown that stopping all probes for an absent sender leaves a text unshown.

## What it costs

A text that is lost twice, with no sign of a fault, waits 2 hours for its next copy, and then 8. It was 10 and 20 minutes. Emergencies keep their timers.

## `pockets` misses its target

The aim was 1.2 times the control's air. It went from 1.78 to 1.52 with 1,000 residents, and is 1.52 with 3,000. The whole story was not played to its end, as the machine was too busy. These are the bytes on the air with 3,000, in kB:

| | texts | photos | receipts and handshakes | notes | repair | news | headers, answers and resent frames |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Control | 1,424 | 1,369 | 753 | 0 | 6 | 93 | 1,506 |
| `pockets` | 1,883 | 1,558 | 1,225 | 276 | 159 | 178 | 2,427 |

Repair is 6% of the difference. News doubles as the control ends after 6 hours, and the story after 12. By reading, most of the rest is travel: one look in twenty is in the next district. That costs notes, and mail that would have gone by Wi-Fi follows the phone there by radio, and often back. [A whole run](storm-bounds.md#pockets) later showed that receipts cost more.
A keeper could hold texts until a visit has lasted. But she would then not see them at that look, and an evacuee would wait half an hour more, so that was not built.

Closed phones do look like restores, but those handshakes go mostly by IP. Making a phone at home as patient as a visitor cut them from 758 to 102 kB, and the air by only 1.5%. It would delay a script's recovery from a restore by hours, so it was left out.

## The sweep

Each attachment on an island began a whole sweep at all its nodes, and each sweep worked out every kept copy's repair anew. News of a mailbox now visits only its mail, and a copy rests until its next look.
The sweep is then about a tenth of the profile, which is flat. The whole `pockets` will still take over ten minutes: its control alone takes 377 s of CPU, and with 3,000 residents the story takes 3.3 times its control's.

## Wrong guesses

- Foreseeing looked like the whole cure. It left 29%, as closed recipients and lost homes cost so much.
- Judging a lost home's mail by the way to its heir changed nothing by itself, as that way counted as having lost a node too.

## A wipe that nobody notices

Probes that are 8 hours apart lost a text: a radio-only home was wiped within a second, after the last probe of the text's life. Three designs were weighed, by reasoning.

| design | verdict |
| --- | --- |
| A node says that its disk is empty | A rolled-back node can't tell |
| Every lone node tells the region of each start | 4,000 facts on every channel when a region starts |
| **Whoever gave it mail tells of its next hello** | Nothing at a region's start, and about what a noticed outage costs |

Both hellos can be lost, or the neighbour wiped too. The probes remain for that, with a last one just before expiry. The first try at that came 49 minutes late, as a bundle's lifetime is rounded up and an app's is not.

Of 16 outages of 24 to 39 s, the news alone saved 13. In the others the copy went to an heir just as the home came back. It then visited there for as long as it was old, while its origin watched only the heir.
An heir now holds it only for as long as the home has been back, and the origin turns to the home.
