# Texts waited for a full gateway whose radio was idle

**Found by** the tester `ledger`, a model.

**How it showed.** Mail for absent residents had filled a gateway to 75%. It refused every text for its modem, and its neighbour kept offering them there, although another gateway with a modem was empty.

**Cause.** A full store passed only what could leave at once, which nothing can by radio. Routes hear only of refused emergencies and files.

**Fix.** A text whose next hop is a radio that works may fill a store to 79%, while its mailbox has under a thousandth of the quota there. That also serves where there is no other gateway.

**Rejected.** Telling routes that a node is full for texts. Only links carry such news, so it would not help a node that radio alone reaches.

**Tests.** The script, and `a_store_that_is_full_of_waiting_mail_passes_texts_to_its_radio` in `lab/faults/tests/system/full_modem.rs`.

**Cost.** Receipts may have only 3% of a store to themselves, in place of 7%.

**Still open.** Receipts and handshakes for absent people go on to fill a store to 82%, and it then passes no text to its radio. The first version of that test found it, and it is now `known_issue_texts_pass_a_store_that_absent_peoples_receipts_have_filled_too`.
Letting such texts take the last of that reserve would shut out the receipts that free room, for as long as the radio is busy. Receipts that can't leave should stop short of the room of those that can, which moves every threshold that the trials with small stores rest on. That was not tried, for lack of time.
