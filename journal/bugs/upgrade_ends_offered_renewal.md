# The first plan after an upgrade ended a treaty that the neighbour had offered to renew

**Found by** a tester, which is a model, on real processes.

**How it showed.** Hill offered to renew a treaty that had ended under 0.5.0. Bay's next plan made Hill's `treaty` say that Bay had ended it.

**Cause.** [Another fix](upgrade_revives_ended_treaty.md) counted the old ending late, and a neighbour takes any rise of that count for a new one.

**Fix.** An old ending gets a mark of its own, which no neighbour reads.

**Tests.** `signing_notes_the_endings_and_revocations_that_an_earlier_release_only_filed`. The tester's script needs 0.5.0's program.

**What failed.** Nothing else was tried.

**Cost.** None is known.
