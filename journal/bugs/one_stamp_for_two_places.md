# An app signed one stamp for two places, and none of her mail came

**Found by** the fault simulator, with seed 320000571. It reported only a missing receipt.

**How it showed.** A resident's clock had been fast, so each new note of her whereabouts had the last stamp plus one. She moved to a gateway, her app was put back to a backup unnoticed, and she moved to a radio node. Both notes had one stamp. Her home heard of the gateway first, and sent all her mail there for as long as she stayed at the other.

**Cause.** Of two notes with one stamp, each node kept the first. Her home did correct the radio node, which took that for a note that it had already.

**Fix.** `break_tie` in `core/src/whereabouts/mod.rs`. At the node that a signed note names, its like for another place counts as one later. That is stored, so her app is told now or when it next attaches, and outbids it as it does any later note. An order by the places' numbers was not enough, as the app ignores word of its own stamp while it attaches.

**Tests.** `every_sender_of_trial_320000571_gets_her_receipt`, and `an_app_that_has_signed_one_stamp_for_two_places_is_told_to_sign_a_later_one` in `harbor-node`.
