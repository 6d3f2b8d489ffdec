# A caller ignored a restored dispatcher's mark

A lead from a model that read the code, and then shown on the real engine.

**How it showed.** A desk's only dispatcher closed a call on a device whose clock was an hour fast. Restored on another, she took it. Her caller still read "Closed".

**Cause.** A dispatcher's marks rank by her clock. Colleagues answer a mark with any later one that they have, but a caller had no way to.

**Fix.** A caller who gets an earlier mark than she has from that dispatcher says so. If the dispatcher made hers since her restore, her app makes it again at a higher rank. A mark from the backup is left as it is, as the lost one is the later.

**Test.** `a_restored_dispatchers_mark_reaches_the_caller_whatever_her_lost_devices_clock_said` in `crates/resident/engine/tests/calls/restores.rs`.

**Cost.** An enrolment and its answer for each mark that comes out of order.

**Two leads beside it were no bugs.** Two unattended desks that hear of each other still pass a call on, as a desk is relieved only by one that the call reached by way of it: `two_unattended_desks_that_hear_of_each_other_still_pass_it_to_the_third` in `shifts.rs`. A reply that overtakes its call at a colleague is declined, and shown when it is repeated: `a_reply_that_overtakes_its_call_at_a_colleague_is_shown_after_it` in `crates/resident/client/tests/client/calls.rs`.
