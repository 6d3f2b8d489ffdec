# A demoted call was neither saved nor refused

Known before, and found again by the tester `record`, a model.

**How it showed.** At a gateway that was 75% full, a call that followed ten emergencies waited for good, although a later call went at once. Trial 20089600 failed in the same way.

**Cause.** A call asks no leave, so it can't be refused. Demoted, it had only a text's room, and its app was asked for it again only when a text would fit.

**Fix.** It keeps an emergency's room, as [every emergency does](eleventh_emergency_refused.md).

**Test.** The property test named there, trial 20089600 in `crates/lab/faults/tests/stranded`, and the script of this name.

**Cost.** None of its own.
