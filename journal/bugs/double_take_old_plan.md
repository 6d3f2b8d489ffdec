# A returning dispatcher got mail before the plan

With `newcomers_mark_not_heard` and `call_from_new_gateway_has_no_place`.

Found by the tester `calls`, a model.

**How it showed.** He never learnt of a double take with a newly listed dispatcher, declined a newcomer's mark for minutes, or had a call with no place for good.

**Cause.** His gateway handed over what waited before the app had asked for the plan, and nothing was looked at again.

**Fix.** What concerns calls waits for the plan, for up to 3 s. When a plan comes later than that, the app asks again for what it declined, tells new dispatchers of its calls, and places those from a gateway that it lacked. A dispatcher on a call's way whom the plan lacks counts as another desk.

**Test.** `a_returning_dispatcher_hears_the_mark_of_one_who_was_listed_meanwhile` in `crates/resident/engine/tests/calls/plans.rs`. The three scripts in `checks/bugs/calls` play the rest.
