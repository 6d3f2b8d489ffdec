# Two corrected clocks expired a new text

**Found** earlier.

**How it showed.** A device and its gateway were both five days slow, and were put right while the app was closed and the gateway restarted. A text that was seconds old was reported expired.

**Cause.** With no uptime to go by, closed time is the lesser advance of the two wall clocks, and both had advanced five days.

**Fix.** The app has a third witness: its plan, whose serial counts from the second of its signing. That moment had passed when the app last attached, whatever the clocks then read, so no more time can have gone by than has since the signing.

**Not chosen.** The machines' boot clocks stop in a power cut, which is when this happens. The gateway's own age for the text stops then too. Counting no time without an uptime would never report an expiry after an outage. And
holding a forward leap against an earlier step back makes a clock that was once fast put expiries off.

**Left.** Clocks that are slow together, but not earlier than the plan, give exactly the readings of a region that was switched off for that long, so no rule can tell the two apart. The error is at most the plan's age.
The message is then reported expired early.

**Cost.** If the operator's clock was fast at the signing, expiries after an outage may be late by that much, for the first days after the true time passes it.

**Test.** `no_time_passes_before_the_plan_was_signed`, in the client's `wrong_clocks.rs`.

For what is left, see [clocks_slow_together](clocks_slow_together.md).
