# Mail for a dead home misses the other part of a split county

**Found by** the fault simulator, with seeds 310003079 and 310003157, borders and splits. 0.6.0 fails both trials.

**How it shows.** A text is never shown, though its reader is attached and a way leads there. No node discards it, but it waits at the wrong node.

In both trials the reader's home node is destroyed, and what is left of the county is in two parts that only a neighbouring county joins. Each part picks its own node to stand in for the home. The text waits at one of them, and only the other knows where the reader is. Spare copies should cross through the neighbour, addressed to the county's own border nodes in the other part, which the code calls *doors*. `Router::doors_to` guesses those by searching outward from the home, and in each trial the guess leaves out the one living door.

We traced both by logging each bundle's arrival, choice of target and end at every node. The log shows where copies went. Why the search chose so is our reading of its code.

**Cause in 310003079 (message 16).** No spare is sent at all. The parts are radio-3 with radio-4, and gateway-7. The search goes no further from a dead node that a radio of this part should hear, as such a node joins nothing. The home, radio-8, is such a node, so the search ends where it starts and never finds gateway-7 behind it. The text and all its repairs stop at radio-3, and the reader's notes of where she is stop at gateway-7.

**Cause in 310003157 (message 26).** Every spare goes to a dead door. The parts are radio-8 and radio-3, and radio-7 of the neighbour hears both. The search stops at three doors (`MOST_DOORS`): radio-2, gateway-0 and gateway-1, which are all destroyed. The reader is at radio-3, which would be the fourth. Radio-7 hands each spare back to radio-8, and every later round picks the same three.

**The general cure.** A guess may decide which doors are tried first, but must not rule any out for good. Mail whose home has no route must in time try every border node of its county that only a neighbour may reach. That holds for receipts too, and for mail that another node sent.

| who tries every door | 310003079 | 310003157 |
| --- | --- | --- |
| Nobody | Message 16 is never shown | Message 26 is never shown |
| A message's origin, in its later rounds | Passes | Message 26 is shown, but check-in-0 gets no receipt, as receipts have no rounds |
| Also a receipt's origin, if the search finds any door | Passes | Check-in-11 gets no receipt. Its sender is in the neighbour, and its repairs get only the three doors |
| Also any node with a repair, on that condition | Passes | Message 38 gets no receipt. We didn't trace that |
| Also any node with any mail, on that condition | Passes | Passes |

The last row sent to all doors at once, with no limit, for every message of a home that was merely dark for the night.

**Fix.** `core/src/border/rounds.rs` and `turns.rs`. The first sending is as before. Any mail that still waits at a stand-in after five minutes, be it a receipt or another node's, then has rounds of its own at growing gaps. Each round takes the next 16 doors by IP, and once the mail is an hour old the next three by air, with the standing of a repair. Files take no air.

**Tests.** `every_text_of_trial_310003079_is_shown` and `every_text_of_trial_310003157_is_shown_and_has_its_receipt`. The trials are in `crates/lab/faults/tests/late`.

**A third case** was the one failure among 120 fresh seeds after that, 340000061. The reader's county borders only on the other part of the sender's. The spare for that border's node was handed back, as other counties look for such a node from its border's far side. Mail for a home abroad now has the same rounds, if the border that leads there is out of reach. `mail_crosses_its_own_countys_other_part_on_its_way_abroad` plays it.

## Mail that never waits

A later change of timing left check-in-0 of 310003157 with no receipt. Its sender's home, radio-4, is destroyed, and she has moved from the neighbour's radio-7 to radio-3. Radio-8, the stand-in of the other part, never hears of that. It forwards the receipt to radio-7, which hands it back, for as long as it lives. Its spares go to three destroyed doors. It never had a round, as those were only for mail that waits, and a bundle that left the node lost its turn.

We had listed this as a missing receipt. A story of seven nodes showed that a text is lost in the same way, although its origin has rounds of its own. The story fails only if the host's cheapest way to the dead home leads to the stale stand-in. Our first version had two equal ways, and passed by luck.

The trace also showed that the host knew where she was all along, and still only handed the mail back. So there are two cures. The table has the time from the send to its receipt in the story, where the text goes to the one who has moved, and when the whole trial had settled.

| cure | story | story, if the host has lost its disk | trial |
| --- | --- | --- | --- |
| None | Never, in two days | Never | Fails |
| A bundle keeps its turn when it leaves, and has its round as it passes again | 15.5 h | 11.9 h | 16.0 h |
| The host alone sends a plain spare to where she is | Never | Never | Fails |
| Both of those | 39.5 h | Not finished | Fails |
| Turns are kept, and the host's spare goes round | 6 s | 11.9 h | 4.8 h |

The plain spare took the cheapest way into her county, which led to the stand-in again. That forwarded it to the host, which made another, every 10 ms on a link. The spare that we kept names her county as a dead end, so it makes for the border of her own part, and `SentRound` limits how often it goes. It is sent only for mail that a keeper abroad forwards a minute or more after the host heard that she had left.

A host that has forgotten her still costs half a day, as a round tries only three doors by air and the gaps grow. `a_host_sends_texts_and_receipts_on_to_a_part_that_their_keeper_knows_nothing_of` and `mail_that_a_forgetful_host_keeps_handing_back_tries_every_border` play the two stories.

## A second neighbour

Fresh seed 420000541 showed no desk a call. Shrunk, it has one fault and one call, and a text in the call's place is lost too. 0.6.0 fails it as well.

Two neighbours lead from one part of the county to the other: a chain of links through three counties, and one radio node. A node in the chain is destroyed. By the nodes' counts and our reading of the code, every spare took the chain, which no later round changed. The first county of the chain found no way on, and could not hand the spare back, as that names its own county as a dead end.

Repairs for another county already leave out a county between, in case it drops them. A spare for another part now does so too, once its message is five minutes old. It goes the usual way first, then round one county of that way, and then round one of the next way too (`Doubts::send_again`). Sending it only the other way would fail where that way is the broken one. Our first version stopped after the second way, and a second reader, a model, pointed out that two broken ways then still lost the mail.

`mail_for_another_part_tries_a_second_and_a_third_neighbour` plays those two cases, and `every_call_of_trial_420000541_is_shown` the trial.

**Still open: three broken ways.** A trail names three dead ends, and the spare's own county is one. So if the three best ways between the parts all fail beyond the neighbours that they begin with, a fourth is never tried, and the message is reported as expired. `known_issue_mail_for_another_part_tries_a_fourth_neighbour` plays it. Choosing the first neighbour in turn would need no slot, but a bundle has no field for that, and each node of the county chooses its exit afresh.
