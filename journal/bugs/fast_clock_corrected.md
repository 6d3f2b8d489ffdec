# A clock that was once fast put an expiry off

**Found** earlier.

**How it showed.** A clock that was a year fast was put right under a running app. Four days later, with the gateway restarted, a text with no receipt was still not expired.

**Cause.** With no uptime to go by, closed time is the lesser advance of the two wall clocks since the last attachment. The device's had gone back by a year.

**Fix.** A step back that the app sees is taken out of that advance. And if the two clocks disagreed then, agree now, and one has gone back to get there, only the other's advance counts. That holds for a gateway that was fast too.

**Left.** A clock that is put right while the app is closed, by less than the time that it stays closed, puts expiries off by that much if the gateway has also restarted. The readings are exactly those of a right device
whose gateway was slow and has been corrected, where the longer time would expire fresh mail.

**Tests.** `a_clock_that_was_once_fast_makes_no_expiry_later` and `a_gateway_that_was_once_fast_makes_no_expiry_later`, in the client's `wrong_clocks.rs`.

**What is still open** is shown by `known_issue_a_clock_that_is_put_back_two_days_while_the_app_is_closed_makes_no_expiry_later` in the same file.
