# A declined text waited five minutes at a gateway with no links

**Found by** the tester `restore`, a model.

**How it showed.** An app held a text after an unblock, and was closed. With both residents attached at its origin, it was shown only after 283 s.

**Cause.** Repair learnt which nodes IP reaches only when routes changed. At a node with no links they never do, so it did not count itself as reached, and waited as for the radio.

**Fix.** For texts and emergencies a node always counts itself as reached. A first version did so for files too, and a test showed a photo being handed over four times in 100 s.

**Test.** The script of this name.
