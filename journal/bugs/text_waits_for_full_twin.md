# Texts waited for a full gateway whose radio was idle

**Found by** the tester `ledger`, a model.

**How it showed.** Mail for absent residents had filled a gateway to 75%. It refused every text for its modem, and its neighbour kept offering them there, although another gateway with a modem was empty.

**Cause.** A full store passed only what could leave at once, which nothing can by radio. Routes hear only of refused emergencies and files.

**Fix.** A text whose next hop is a radio that works may fill a store to 79%, while its mailbox has under a thousandth of the quota there. That also serves where there is no other gateway.

**Rejected.** Telling routes that a node is full for texts. Only links carry such news, so it would not help a node that radio alone reaches.

**Tests.** The script, and `a_store_that_is_full_of_waiting_mail_passes_texts_to_its_radio` in `lab/faults/tests/system/full_modem.rs`.

**Cost.** Receipts may have only 3% of a store to themselves, in place of 7%.

## When receipts have filled it too

Receipts and handshakes for absent people go on to fill a store to 82%, and it then passed no text to its radio. The first version of that test found it.

**Fix.** Past 79%, up to 16 more such texts are taken at a time, in 1% of the quota and never past 83%. What can leave at once is now taken up to 83%, so neither they nor the receipts that stay shut it out.
`texts_pass_a_store_that_absent_peoples_receipts_have_filled_too` shows it.

**Rejected.** Raising the texts' 79%: a busy radio would then shut out the receipts that free room. Leaving 82% for what passes and not counting the extra texts against it: that passed the test, but a restart forgets which they are, and the store would then pass nothing until the radio had taken them.

**Cost.** Emergencies have about 9% of a store to themselves, in place of 10%. Receipts that stay may lose one of their 3% to texts, and one more with each restart while the radio takes none.
