# A close by a dispatcher who had left was nameless

Found by a review of the known issues, which a model made.

**How it showed.** A desk that got a call after its closer had left the list named nobody.

**Cause.** Names came only from the present plan.

**Fix.** A dispatcher who closes or answers a call adds her name to it, as a sealed remark.

**Test.** `the_log_names_a_dispatcher_who_left_before_the_call_came` in the engine's `calls`.

**Cost.** 22 bytes and the name, once for each dispatcher and call.
