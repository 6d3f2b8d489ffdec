# A gateway whose disk was full never got the receipts that would free it

**Found by** a tester, which is a model.

**How it showed.** Ana's mail filled her gateway's card. Ben read all of it, and the gateway still saved nothing.

**Cause.** A failing node takes no mail, so an heir kept Ana's receipts, and her app released nothing.

**Fix.** A node whose disk is full asks its attached senders' keepers by letter to show their receipts (`upkeep/receipts.rs`). The keepers keep them. Routing receipts to failing nodes was not chosen, as they would then also go to failing relays.

**Later.** It asks for senders who have left too, and a receipt that they foresaw releases their mail as it does on a sound disk. `a_gateway_whose_disk_is_full_gets_the_foreseen_receipt_of_a_sender_who_has_left` shows that.

**Left.** It needs IP to reach her keeper. Asking by radio was not tried, and `known_issue_a_gateway_whose_disk_is_full_gets_its_receipts_by_radio` shows that case.

**Tests.** `a_sender_at_a_gateway_whose_disk_is_full_gets_the_receipt_that_frees_it`, and the script of this name.
