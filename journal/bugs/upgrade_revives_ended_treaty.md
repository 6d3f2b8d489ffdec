# A restored folder brought back a treaty that had ended under 0.5.0

**Found by** a tester, which is a model, on real processes.

**How it showed.** A treaty with no border ended under 0.5.0. After the upgrade the operator restored an older backup, and the nodes took its plan.

**Cause.** 0.5.0 left no mark of an ending in the plan.

**Fix.** Signing adds one for each county whose plan the folder keeps, and with which it has no treaty.

**Tests.** `signing_notes_the_endings_and_revocations_that_an_earlier_release_only_filed` in `crates/harbor/tests/treaties.rs`. The tester's script needs 0.5.0's program, so it is not in the project.

**What failed.** Nothing else was tried.

**Cost.** The upgrade has one more step, which is to sign and publish.
