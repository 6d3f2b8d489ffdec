# A shown message never had its receipt

**Found by** the fault simulator, in a run by a tester, which is a model.

**How it showed.** In trial 215001847 mail for another county passed between two radio nodes all day, and used up their duty.

**Cause.** That of [exits_disagree](exits_disagree.md).

**Fix.** The same.

**Tests.** `exits.rs` in `harbor-faults` plays the trial.
