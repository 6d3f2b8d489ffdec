# A fast clock dated a text ten days back

**Found by** the testers `clients` and `record`, both models.

**How it showed.** Ana's clock was set an hour fast while her app was closed, and her gateway restarted. Her next emergency looked 10.6 days old, and the gap before it was missing at once. A recipient whose clock was days fast saw the same.

**Cause.** A gateway that is behind after a restart was taken to have lost power, so the device's clock stayed confirmed. A date is sent modulo 10.6 days, or 80 hours, and one that was ahead of the recipient was read as a whole period back.

**Fix.** There are three parts, as two apps can each agree with a gateway and not with each other.

- A clock that has leapt further than the gateway bears out, and is ahead of it, is no longer confirmed. Its dates are neither sent nor believed.
- A date that would be within 14 hours of a whole period old, or 9 for a slot, is taken to be ahead, and the nodes' count is used.
- A date that needs nodes to have been down for over 36 hours may label a message, but makes no gap missing.

**Not chosen.** Timing gaps by the nodes' count alone, which can't be early. A gap would then be late by every outage on its way, and that is the commoner fault.

**Cost.** An app that was closed while its gateway was off, and finds that gateway's clock behind, looks just like one that was set forward. Until a gateway agrees with it again, its messages and those that it gets have only the nodes' count, and may look fresher than they are.

**Left.** A device and its gateway that are wrong together, by more than those margins or in the slow direction, still misdate a message. A gap may then be missing up to 36 hours early, and is filled if its message comes.

**Tests.** `a_clock_that_is_set_forward_while_the_app_is_closed_and_its_gateway_restarts_dates_nothing` and `a_sender_whose_gateway_is_as_wrong_as_they_are_has_no_gap_called_missing_at_once`, in the client's `wrong_clocks.rs`.

**What is still open** is shown by `known_issue_a_sender_who_is_a_day_slow_with_their_gateway_has_no_gap_called_missing_early` in `gap_times.rs`.
