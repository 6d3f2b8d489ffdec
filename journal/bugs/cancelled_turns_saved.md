# A cancelled message turned to Saved

**Found by** the tester `clients`, a model.

**How it showed.** With half a second of delay on the Wi-Fi, a text was cancelled while the gateway's `Saved` was on its way. It then stood as Saved for good, with no node holding it.

**Cause.** The outbox keeps a cancelled or expired message for its digest, and still listed it among those that await `Saved`. An expiry that crossed `Saved` did the same.

**Fix.** Such a message is no longer listed there. A receipt still makes it Delivered. It cost nothing.

**Test.** `a_saved_that_crosses_a_cancel_or_an_expiry_changes_nothing`, in the client's `sending.rs`.
