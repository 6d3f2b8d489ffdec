# A put-back caller's next words reached another desk without her first

**Found by** a review of the known issues, which a model made.

**How it showed.** Her folder was put back unnoticed, and she called beside another desk. That desk had only her new words.

**Cause.** Two calls find each other by their sign, but only at a gateway that has both. An app that knows of its restore has its call sought everywhere, and this one doesn't know.

**Fix.** A gateway tells the sign of each new call to the other desks' gateways that quick links reach. One that has an open call with that sign makes the asker a stop of it.

**What was rejected.** Making every desk a stop of every call, which copies all calls everywhere and warns every desk of another.

**Tests.** `a_call_is_whole_at_another_desk_though_its_callers_folder_was_put_back_unnoticed` in the engine's `calls`, which failed without the fix.

**Cost.** For each call, a letter of a few dozen bytes to each such gateway. One of 0.5.0 drops it, and counts it as malformed gossip.

**Later.** By radio or over a slow link, a letter to every desk for each call would cost many times the call itself. So the signs of the calls that are still open after five minutes share one note, at 4 bytes each, which waits up to an hour for the radios' queues to empty. `a_put_back_callers_call_is_whole_at_a_desk_that_no_quick_link_reaches` tests it. A gateway that restarts within that wait seeks nothing.

Having each call advance a stamp at her home, so that her app learns of its restore, was rejected. That word would cross the air for every call, and would come after her next call had left.
