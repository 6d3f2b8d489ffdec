# A radio-only home that lost its disk waited hours for its mail

**Found by** a model, as what an earlier fix had left.

**How it showed.** In two ways. With its relay wiped at the same time, a text came again only as a probe, up to 8 hours later. With the sender's gateway off at that moment and her app closed, one text came soon and the others two hours later.

**Cause.** Only the node before a home hears it start, and a wiped one has forgotten that it gave it mail. The origin did hear of that relay's own start, but discounted it, as the text had crossed the relay long before.
In the second case the probe was answered. But a restart had erased the receipts that the app had foreseen, so the origin could not tell, and kept the other texts back.

**Fix.** A loss of the node before such a home counts as the home's own (`last_loss_at_end`). And a receipt for a closed sender who has foreseen nothing here counts as the answer to her probes (`note_unread_receipt`).

**Tests.** `a_home_that_is_wiped_with_its_relay_soon_has_its_mail_again` and `a_home_that_is_wiped_while_its_origin_is_off_soon_has_all_its_mail_again` in `harbor-faults`, which were expected to fail.

**What was passed over.** Having a node with an empty store tell of its own start, as every node of a new region would.

**Cost.** When the last relay before a radio-only home restarts, mail that waits unread at that home is sent once more, within repair's share. The second rule only brings forward copies that would have gone anyway.
