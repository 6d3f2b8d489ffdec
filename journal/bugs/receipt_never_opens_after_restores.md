# A receipt never came after many restores

**Found** by the random fault tests, in seed 42001084, at 82c17c2e.

**How it showed.** Two residents were restored eight times between them within two minutes. Message 85 was shown, and its sender had no receipt after 71 hours.

**Cause.** Copies that her app had forgotten filled her share of a store of 32 KiB, so the envelopes that she sealed anew were postponed. Those should then pass unsaved, 16 at a time for one recipient.
But she sealed them anew once more, and an app releases an old envelope only when the new one is saved. So all 16 places were held by envelopes that the node had asked for and would never be given, and 20 others waited until she next attached.

**A wrong guess.** We first thought that a handshake found no room.

**Fix.** While some envelope has no place, one that was asked for five minutes ago gives its own up. The trial now settles in 11 minutes.

**Not chosen.** Having the app release the old envelope. It may have been saved unheard, and be the only copy.

**Cost.** An envelope that takes its app over five minutes to submit again may lose its place, and then waits for another.

**Tests.** `envelopes_that_an_app_has_given_up_keep_no_other_from_passing_a_full_store` in the node's `full_stores.rs`, and the trial, in `tests/stranded`.
