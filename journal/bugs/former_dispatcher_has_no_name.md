# A close by a dispatcher who had left was nameless, or was not believed

Found by a review of the known issues, which a model made.

**How it showed.** A desk that got a call after its closer had left the list named nobody. One that heard of her take and her close only then showed the call as new.

**Cause.** Names came only from the present plan. Gateways also doubted a key that had merely left the list as they doubt a revoked one.

**Fix.** A dispatcher who closes or answers a call adds her name to it as a remark. Only a revoked key's marks are doubted. No gateway takes anything new from the app of one whom its plan doesn't list.

**Tests.** `the_log_names_a_dispatcher_who_left_before_the_call_came` and `a_close_stands_that_is_heard_of_with_its_take_after_she_has_left` in the engine's `calls`.

**Cost.** 22 bytes and the name, once for each dispatcher and call. Whoever has both a captured gateway and a former dispatcher's key can close calls until that key is revoked.
