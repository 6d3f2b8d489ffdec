# A clock that was once fast put an expiry off

**Found** earlier.

**How it showed.** A clock that was a year fast was put right under a running app. Four days later, with the gateway restarted, a text with no receipt was still not expired.

**Cause.** With no uptime to go by, closed time is the lesser advance of the two wall clocks since the last attachment. The device's had gone back by a year.

**Fix.** A step back that the app sees is taken out of that advance, if it is just the lead that the clock had over the gateway's.

**Tried, and taken out.** Counting only the other clock's advance where one had gone back to meet it, and taking out every step back. Both expired fresh mail: see [one_fast_one_slow_expire_text](one_fast_one_slow_expire_text.md).

**Left.** If the gateway restarts, and its clock or a closed app's is put back meanwhile, that one stretch of closed time counts for less or for nothing, and expiries are late by as much. The readings are exactly those of
a fast clock and a slow one that were both put right a moment ago, where the longer time would expire fresh mail.

**Test.** `a_clock_that_was_once_fast_makes_no_expiry_later`, in the client's `wrong_clocks.rs`.

**What is still open** is shown by `known_issue_a_clock_that_is_put_back_two_days_while_the_app_is_closed_makes_no_expiry_later` in the same file.

**An expiry with no gateway in reach** is late in the same way, as closed time counts only once one bears it out. There a step of the wall clock is the only reading, and it is the same for days that passed as for a correction.
A laptop's steady clock could prove some of it, but not across the power cut in which this matters, and not on a phone. Nor would "expired" be known: the receipt may be waiting at the gateway.

The fault simulator met that with no wrong clock at all (`--with clocks`, seed 43000067): an app restarts out of reach, and goes on from its last write. The device's steady clock can't make up the difference, as nothing says
that it is the same run of the same device. `known_issue_an_app_that_restarts_out_of_reach_reports_an_expiry_on_time` shows it.
