# Send again sent a call to the county that she had fled

A tester, which is a model, found it. At a host, **Send again** on a failed call went to her flooded county. So did words in an earlier call's thread.

**Cause.** Both acted under the identity that had the earlier call.

**Fix.** The device makes such a call at [one stored place](../one-place.md). Words also follow the earlier call if that is open.

**Test.** In the engine's `tests/travels`: `a_failed_call_is_sent_again_where_she_is_once_and_without_her_name` and `words_in_an_earlier_calls_thread_reach_the_desks_where_she_is_and_follow_that_call_too`.

**Cost and what is left.** "All is well" in the thread of an open call at home also reaches the host's desk, as a call.
