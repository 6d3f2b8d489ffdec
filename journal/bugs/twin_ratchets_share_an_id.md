# Texts never opened where two lives of an app gave their ratchets one id

Found by [the fault simulator](../fault-simulator.md), in trial 47100145 with every kind of fault, and traced by a model.

**How it showed.** Ben answered Ana's offer, and was then restored unawares. A repair brought the offer again, and he answered it with another key. None of her texts opened from then on, and each later handshake said that they would. No smaller trial failed.

**Cause.** A ratchet's id is the offer's stamp and 16 bits of the answer's key. Those bits were the same in both answers, as happens one time in 65,536. So Ben took his own ratchet for hers.

**Fix.** An offer has a 4-byte check of the next key of the ratchet in use. If the answerer's differs, it says that it can't open, and the offerer seals again. That leaves one time in 2^48.

**What was rejected.** Sealing again after two handshakes that brought no receipt. A node could then force the lasting key on anyone, by dropping their texts. A longer id would have changed every record that has one.

**Test.** `another_lifes_ratchet_with_the_same_id_does_not_pass_for_the_one_in_use` in the client's `handshake.rs`. The trial is not kept, as any change to the dice parts the two ids.

**Cost.** Four bytes in each offer but the first.
