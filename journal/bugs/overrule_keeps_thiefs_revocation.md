# `replace-key --overrule` made a thief's removal of the real desk permanent

Found by the tester `steward`, a model.

**How it showed.** A thief took the desk off the list. The operator restored a backup, copied a node's plan in and overruled it. The desk's key could then never be listed again.

**Cause.** The command signed the copied plan less its strangers, and so inherited the thief's list of retired keys.

**Fix.** It signs the last plan that the folder signed itself, under the copied plan's handovers, and names each key in which the two differ. `--keep NAME` takes one from the copied plan, for a backup that lacks the operator's own later changes.

**Tests.** `overruling_a_copied_plan_undoes_what_it_revoked_but_for_those_that_are_named` in `crates/operator/setup/tests/restored`, and the script.

**Cost.** From an old backup it trusts again whom the operator has revoked since, unless they are named. With no backup, what a thief has retired stays retired, as nothing tells it from the operator's own revocations.
