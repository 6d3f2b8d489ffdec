# A gap could turn missing early or late

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it showed.** A node that added 71 hours to a message's age made the gap before it missing within three hours. A sender who was a day slow with their gateway made it a day early. A message that lay for two days on a node that was off left it pending after its expiry.

**Cause.** The nodes' count is not authenticated, and a date that was later than the count allowed was set aside. A date that is earlier means an outage or a slow clock, and the app guessed which by whether it came to 36 hours.

**Fix.** For a gap, a message is no older than its date says, which is authentic. Where the date is an hour earlier than the count, both times are kept. If the gap is still open three hours before the first, the app makes an offer,
and the clock in the answer says which holds. Most gaps close by themselves, so that costs the radios little.

**A wrong turn.** At first an answer only had to show that its clock was not behind. One that is five days ahead makes a date look 5.6 days old, so it must agree both ways. That goes for [blocks](blocked_text_held_up.md) too.

**Cost.** A record, and a handshake for such a gap.

**Tests.** `an_overstated_age_makes_no_gap_missing_early` and `the_senders_answer_tells_a_long_outage_from_a_slow_clock` in the client's `gap_times.rs`, and `a_sender_who_is_days_fast_with_their_gateway_loses_no_text_to_a_long_block` in its `blocks.rs`.

**Left, with no fix.** If the sender never answers, a clock that is a day slow and an outage of a day give the same envelope with the same age, so one of the two must be mistimed. With no date that can be read, the count is all there is,
and to ignore it would make every such gap late. The tests are the three `known_issue_` in `gap_times.rs`. A gap is filled whenever its message comes.
