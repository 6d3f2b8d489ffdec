# A gap was hidden without cause after its sender was put back

**Found by** the fault simulator, with seed 913160. It is open. Version 0.5.0 passes the same trial, by its own checker.

**How it shows.** A sender's app is put back by 201 s, unnoticed. Its reader sees a fork at position 30, and gaps at 31 to 33. At 626.7 s the reader's app hides the gap at 31 as a replaced check-in. The checker finds no replaceable check-in to account for that.

**Cause.** It was not traced, and the trial is saved whole, as shrinking it took too long. The fork suggests that word of a replaced check-in from one life was applied to the other life's number. It may instead be the checker that miscounts across the fork. No fix was tried.

**Test.** `known_issue_no_gap_is_wrongly_hidden_after_a_sender_is_put_back`.
