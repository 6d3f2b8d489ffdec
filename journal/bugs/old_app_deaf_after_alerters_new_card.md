# Old apps took no plan after an alerter's new card

A tester, which is a model, found it. The fix for [a new card](new_card_revives_cancelled_alert.md) caused it. An app of 0.5.0 missed every alert of the new key.

**Cause.** A plan with a former alerter had a version that 0.5.0 refuses.

**Fix.** The former alerters are a last part with a version of its own, which 0.5.0 passes over.

**Test.** `a_plan_opens_with_its_former_alerter` in the region's `tests/counties.rs`. The tester's script needs the program of 0.5.0.
