# A demoted emergency lost its room

Found by the tester `core`, a model.

**How it showed.** At a gateway that was 43% full, a resident with three photos waiting had her eleventh and twelfth emergencies refused.

**Cause.** A bundle's claim on room came from its lane. A demoted emergency travels with texts, so it met a text's limits: its sender's share, its mailbox's share, and 75%. A repeated one had a receipt's. That held at every node on its way.

**Fix.** `Claim::of` goes by the envelope's kind. Every emergency is free of the shares and may use the whole store, but for two small reserves. Demoted and repeated ones leave 1.5% of the quota. Fresh ones leave 0.5%, which is for a sender who has made no call lately and for a fresh emergency that leaves again at once. So no flood of one sender's can take the last room, at its origin or on the way.
A neighbour's refusals of texts no longer hold back a demoted emergency to the same mailbox. A node's index now marks each emergency, as one that was demoted as far as bulk was otherwise kept from a failing disk.

**Test.** `room::every_emergency_finds_room_at_every_node_and_a_flood_leaves_some_for_a_first_call` in `harbor-node` plays 40 seeded mixes of photos, texts, receipts and repairs over three small nodes. `room::emergencies_that_travel_as_bulk_wait_behind_no_refused_text_and_pass_a_failing_disk` covers the mark.
`full_stores::one_sender_cannot_use_up_a_node` required that a flood of flagged messages stop at a text's share, which is this bug. It still requires that of all else, and now requires that the flood leaves room for another's ten calls, and that their texts are taken and arrive.

**What failed.** The first version let a flood close its node to passing texts and to desks' answers for three days. Those may now use a part of the reserve, if they can leave at once (`room::a_node_that_a_flood_of_emergencies_has_filled_still_passes_texts_and_answers`). A part of 0.25% was too little, as compaction ignores up to 0.4% of waste.
It also kept an old rule by which repeated texts and receipts for someone attached had an emergency's room (`room::texts_that_are_submitted_again_for_someone_present_take_no_room_from_emergencies`). They are shown without custody instead.

**Considered.** A share of the store for each sender's emergencies. It refuses them while quota remains, which the promise forbids.

**Cost.** One sender who floods a gateway with emergencies for absent people can keep others' new texts from being saved there, though never their calls. Those texts were at first refused. They are now admitted, wait in their apps, and pass unsaved once they have a way.
