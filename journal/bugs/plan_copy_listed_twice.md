# On a full disk each new plan listed the problem `plan copy` once more

**Found by** a model, which passed it on as a lead.

**Cause.** Each plan whose copy could not be written started a task that kept trying, with a problem of its own.

**Fix.** The tasks share one problem (`daemon/src/setup.rs`).

**Test.** `plans_that_cannot_be_kept_are_one_problem`.
