# A repair that came two hours after a lost receipt got no answer

**Found by** `forged_messages_and_receipts_cost_only_time`, once another change had shifted its dice.

**How it showed.** A text was shown, and its receipt was spoilt. Its origin sent it again two hours later, on idle radios, and the reader's app said nothing. "Delivered" came eight hours after that.

**Cause.** By radio an app answers only every second duplicate, as one has more likely crossed its receipt than outlived it. That is not so for a message of that age with no backlog.

**Fix.** While the radios have time to spare, each duplicate that is over an hour old is answered.

**Test.** `on_idle_radios_a_duplicate_that_is_hours_old_gets_a_receipt` in `crates/resident/client`.

**Cost.** One more receipt where such a duplicate did cross the first.
