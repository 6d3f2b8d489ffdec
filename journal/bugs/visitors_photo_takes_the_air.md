# A photo for a visitor set out for his home by radio

Found by the tester `ledger`, a model.

**How it showed.** A resident whose home only radio reaches was staying at the sender's gateway. A 2 MB photo for him was admitted, and he got it there. It also set out for his home, on 90 minutes of air, and a neighbour's small file waited behind it.

**Cause.** Admission judges the way to where the recipient is. The bundle is bound for the keeper, as only that knows all who share a mailbox, and it waited just 2 s for the receipt of the copy that took the shortcut.

**Fix.** A file that would be refused as too large for the way to its target waits, while IP reaches every claimant that the node knows of. Its origin sends them a copy again every 15 minutes. At half its life it goes all the same, since a note is no proof of whose it is.

**Test.** `radios::a_photo_for_a_visitor_does_not_set_out_for_their_home_by_radio` in `harbor-faults`, and the script of this name.

**Cost.** If the visitor is only a twin of the file's owner, the owner gets it 36 hours late.
