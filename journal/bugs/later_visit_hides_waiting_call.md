# A later visit hid a waiting call

A tester, which is a model, found it. After she had met another host and restarted, a visit's waiting call was neither sent nor listed.

**Cause.** The app remembered one visit.

**Fix.** Beside [one stored place](../one-place.md), it stores each visit that has an open call or an unread answer, and starts them all. A backup and a move take those along, unless the device is full.

**Test.** `checks/bugs` has the script `later_visit_hides_waiting_call`, which fails on 0.5.0. In the engine's `tests/travels`, see `a_visit_with_an_open_call_outlasts_later_visits_and_restarts`.
