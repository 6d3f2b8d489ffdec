# Apps that took a mistyped address could not get the mending plan

Found by the tester `operator`, a model.

**How it showed.** A plan had a slip in a gateway's `apps` address. The gateway went on listening where it did, and an app that had taken the plan never dialled there again.

**Cause.** An app dialled its last good address only while the plan still named it.

**Fix.** Its book keeps the last three addresses that plans have had for each gateway, and never drops the one that last worked. Whatever answers must still prove its key.

**Tests.** `the_address_that_worked_outlasts_any_number_of_mistaken_plans`, and the script.
