# A restart at home hid a call to a host

A tester, which is a model, found it. The host's desk had her call open, and her app listed neither the call nor the visit.

**Cause.** A visit was forgotten at home once a desk had shown its call.

**Fix.** It is kept until the call is over, as in [the sibling bug](later_visit_hides_waiting_call.md).

**Test.** `checks/bugs` has the script `restart_at_home_hides_hosts_call`, which fails on 0.5.0. In the engine's `tests/travels`, see `a_visit_with_an_open_call_outlasts_later_visits_and_restarts`.
