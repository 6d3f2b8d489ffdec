# A gap was hidden without cause after its sender was put back

**Found by** the fault simulator, with seed 913160. Version 0.5.0 passes the same trial, by its own checker.

**How it shows.** A sender's app is put back by 201 s, unnoticed. Its reader sees a fork at position 30, and gaps at 31 to 33. At 626.7 s the reader's app hides the gap at 31 as a replaced check-in. The checker finds no replaceable check-in to account for that.

**Cause.** A run of replaced check-ins is named again until a receipt comes. Another life's gap had opened meanwhile, and the second naming hid that one.

**Fix.** If a line is known to have the run's mark, no gap that leads to another life's message stands for it.

**Test.** `no_gap_is_wrongly_hidden_after_a_sender_is_put_back`.
