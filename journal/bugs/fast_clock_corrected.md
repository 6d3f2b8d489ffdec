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
On a phone, or after a laptop's restart, nothing else is known. A laptop that has not restarted could prove the time by its steady clock. We left that, as it would have to put off each unsaved message as the app opens, a write that a full disk can refuse.
Nor would "expired" be known: the receipt may be waiting at the gateway. The test is `known_issue_a_phone_that_opens_out_of_reach_reports_an_expiry_on_time`.

## A restart lost the time that the app had run

**Found** by the fault simulator, with no wrong clock at all (`--with clocks`, seeds 43000067 and 43000205). An app that restarted out of reach went on from its last write, which could be days old.

**Fix.** While a message is unsettled, the clock is written after each hundredth of the lifetime of the next to expire. That is every 43 minutes by default, and an app with nothing unsettled still writes nothing.

**A wrong turn.** At first time that a gateway bore out made that write due too. A full device could have refused it at each attachment.

**Cost.** On a device that is full to its reserve for emergencies, the write fails, and the app attaches again.

**Tests.** `an_app_that_restarts_out_of_reach_reports_an_expiry_on_time` in the fault tests' `harsh.rs`, and `time_that_a_gateway_bears_out_brings_no_write_nearer` in the client's `clock.rs`.
