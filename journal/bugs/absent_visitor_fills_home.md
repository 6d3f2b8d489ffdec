# One absent resident filled a gateway

Found by the tester `core`, a model. `shared_hint_fills_gateway` is the same bug.

**How it showed.** Photos for a resident who had last been at a shelter filled her home to 84%, and everybody's texts were refused there. So did photos for one who was attached and had every one, if an absent resident shared her hint.

**Cause.** A bundle that "can leave at once" may use the store up to 82%, and that was a guess which nothing checked. The shelter refused the photos, and they then counted as bound for it, so their mailbox seemed to hold nothing at home. With twins, one attached claimant was enough, though the bundle stays until all have had it.

**Fix.**
- A keeper counts what it has yet to send on against the mailbox's share.
- A bundle can leave only if every claimant is attached, or has a flowing way and is within their share.
- Past 62%, files pass one at a time. That bounds what many absent visitors can leave.
- Files no longer use up their mailbox's share of texts.
- A message that is refused is still shown to the claimants who are attached, without custody, as receipts were. Otherwise an absent twin would have shut the other out for three days.

**Test.** `room::photos_for_absent_visitors_leave_their_home_room_for_texts` and `room::what_waits_for_an_absent_twin_shuts_out_neither_the_other_nor_anybody_else` in `harbor-node`, and both scripts.

**Cost.** While a file that was let in past 62% can't leave, no other passes that node until the store has emptied a little.
