# A gap can turn missing early or late

**Open. No fix has been tried yet.**

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it shows.** A node that adds 71 hours to a message's age makes the gap before it missing within three hours, and not in three days. A message that lay for two days on a node that was off leaves its gap pending after the expiry.
Either gap is filled if its message comes.

The limit was listed for outages of over 45 minutes. With clocks that are right and a fast path, the gap is on time after 3 and 35 hours: `a_gap_turns_missing_on_time_after_an_outage_of_hours`.

**Cause,** as read. The nodes' count of an age is not authenticated, and a sender's date is sent only modulo some days, so the count chooses the period. A date that needs an outage of over 36 hours is taken for
[a wrong clock's](fast_clock_ten_days_old.md), and the count alone then times the gap (`patience_for_gaps` in the client's `receive.rs`).

**To try.** A whole date on any message that can reveal a gap would bound what a node can add, for a few bytes. It would not tell a long outage from a slow clock.

**Tests.** `known_issue_an_overstated_age_makes_no_gap_missing_early` and `known_issue_a_gap_turns_missing_on_time_after_an_outage_of_two_days`, in the client's `gap_times.rs`.
