# A message of a forgotten series never opened

**Found** earlier, and listed as a limit.

**How it showed.** A recipient kept 16 series. If more began while a saved message was on its way, and its sender had forgotten it or left, it never opened and nobody was told.

**Cause.** The limit was a count, which proves nothing about what is still in flight.

**Fix.** A series is forgotten only once the longest lifetime has passed since it was superseded, on the app's steady time, which errs low. The latest 16 stay in any case. If 255 begin within that
lifetime, the next is declined: its sender is there to see its messages expire.

**The four ratchets** needed no change. A sender takes up a new ratchet only while all its unexpired messages are under the present one, so they span two at most, and the recipient holds one more that is on offer.
The one that makes room for a fifth can open only what its sender has cancelled or reported expired. An offer that came out of order could break that, which is `old_offer_deletes_key`.

**Cost.** An envelope that doesn't open is tried in every series, so a forgery costs more decryptions for 48 days after a contact has been restored more than about eight times.

**Tests.** `a_series_is_kept_while_a_message_of_it_may_be_on_its_way` and `past_the_most_series_a_new_one_waits_and_its_sender_is_told`, in the client's `series.rs`.
