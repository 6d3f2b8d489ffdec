# A returning dispatcher sent a closed call to the next desk

Found by the tester `desks`, a model.

**How it showed.** A dispatcher stopped his app just after a call came, and a colleague closed it. At his next start the next desk got it as new.

**Cause.** His stored minute was overdue, and ran before the marks that waited at his gateway were read.

**Fix.** Such work waits until the app is attached and the gateway says that it has no more mail, or for 5 s at most. A plain wait of 5 s was the first try. It failed `its_minute_goes_on_while_the_desks_app_runs_only_for_moments`, as an app that runs for a moment never passed anything on.

**Test.** `a_returning_colleague_reads_the_marks_before_he_passes_a_call_on` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** A call goes on up to 5 s later after an attachment. Marks that are still on their way to his gateway come too late, and then close the call at the next desk.
