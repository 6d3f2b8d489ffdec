# A train to a stand-in was shown twice

With `train_stalls_next_emergency`.

**Found by** the tester `clients`, a model.

**How it showed.** On a busy radio, two answers to a stranger's emergency went as one train. She saw each twice, with notices of a restore that had not happened. Her next emergency took 106 s.

**Cause.** The recipient of a train makes each text's own envelope again. The train had opened with the key of her alias, but she made them with the key of the two identities. So their prints
were not the sender's, no receipt fitted, and the next handshake took that for a restore. Those envelopes also told her, falsely, that he knew who she was, so she dropped the only key that he could read.

**Fix.** Opening a message returns the key that opened it, and the envelopes are made with that one. The sender had the same mistake: if the stand-in was identified between two texts, they were
sealed under two keys and still joined one train. The contact's key is now part of what a text must share to join. It cost nothing.

**Test.** `a_train_to_a_stand_in_is_shown_once_and_receipted_whenever_the_identity_comes`, in the client's `aliases.rs`.
