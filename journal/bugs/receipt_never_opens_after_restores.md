# A receipt never comes after many restores

**Open, and only partly traced. No fix has been tried.**

**Found** by the random fault tests, in seed 42001084, at 82c17c2e.

**How it shows.** Two residents are restored eight times between them within two minutes. Message 85 is shown, and its sender has no receipt after 71 hours.

**What the trace shows.** To the end, messages are repaired and answered, and the sender's app declines some of those receipts as not its own. The other's gateway has a store of 32 KiB, which is two thirds full, with 107 bundles
in mailboxes and 60 kept for repair. Our guess is that the handshake which would put the two in step finds no room there. We have not checked that.

**Test.** `known_issue_a_receipt_never_comes_after_many_restores_at_a_small_store` plays `tests/late/42001084`. It only prints a pass, since any change to the protocol moves a trial's history.
