# The manual's remedy for a lost key stranded every app

Found by the tester `operator`, a model.

**How it showed.** With the operator's key lost and no spare, the manual said to make new keys and install them. No app would take the new plan. A node that had seen a handover refused to start.

**Cause.** An app had no way to be told of another founding key. A node compared the new plan's serial with the last of the old region, which a handover had raised by 10^12.

**Fix.** A node whose own copy is a sound plan of another founding key ignores that one's serial. `harbor app --region PLAN --trust-new-operator` takes a plan with the same nodes under any key, and the resident keeps all that they had.

Taking such a plan from `--region` alone was rejected. A practice region has the same name and nodes, and anyone can make one, so a file sent to a resident could take over their calls. The script now passes the option, and checks that the plan is refused without it.

**Tests.** `a_region_that_is_founded_anew_may_begin_with_a_lower_serial`, `an_app_follows_a_region_that_is_founded_anew_only_when_told_to`, and the script.

**On a phone.** The page had no such step, so a resident with only a phone needed a new identity. **Update the region** now has a box to tick for it, beside a warning of what the plan's maker can then read. `browser/founding.test.js` shows it.
