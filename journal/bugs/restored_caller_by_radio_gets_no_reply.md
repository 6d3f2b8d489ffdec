# A restored caller got no reply by radio

Found by a tester, which is a model.

**How it showed.** Her app showed no call and no reply while the fiber was cut.

**Cause.** The reply was under a ticket that her backup lacked, and her app waited for the fiber to enrol.

**Fix.** A restored app enrols at once by any way. One that can't open a desk's letter asks again, at most every 10 minutes.

**Test.** `a_restored_caller_with_no_fast_way_to_her_desk_gets_her_call_back` in `crates/resident/engine/tests/calls/sticks.rs`.

**Cost.** A restore puts one enrolment and one answer on the air for each dispatcher.
