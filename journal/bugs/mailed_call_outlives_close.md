# A closed call was new at the desk that replaced its holder

Found by the tester `third`, a model. It came with [an earlier fix](taken_call_mailed_to_absent_holder.md), and 85cb530 passes.

**How it showed.** Maria took a call, moved to another gateway while hers was down, and closed it there. Tom then replaced her. The call came to him as new, while its caller read that it was closed.

**Cause.** An app told only its present gateway of a close. Hers kept the taken call, and sent it on when she was revoked.

**Fix.** The app remembers each gateway that it has left a call with, and tells them all, by a note that waits out an outage. Each word has the version of its marks, so a close that comes late ends no later take.
A gateway waits 10 s before it sends on a revoked holder's call, as the plan and the note may reach it together.

**What was rejected.** Letting the caller carry a close that a dispatcher had authenticated. It needs her app to run, and a revoked dispatcher knows every secret that could authenticate it.

**Tests.** The script, and in the engine's `calls/closes.rs`, `one_that_its_holder_closed_at_another_gateway_is_not_new_for_her_successor_but_one_that_she_kept_is` and `a_close_that_comes_late_from_another_gateway_ends_no_later_take`.

**Cost.** Notes of about 70 bytes for each call that is settled away from where it was left. A revoked holder's call goes on 10 s later. If the note is slower than that, as by radio, the call is still new at the next desk, unless that has its marks.
