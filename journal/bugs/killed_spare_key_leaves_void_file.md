# A `spare-key` that was killed left a file that no plan named

A lead of the tester `steward`, a model. It repeated with the command killed at each of its first syncs.

**How it showed.** The file looked like a spare key, and a second run said only that it "exists already". An operator could put it away, and find it useless once the key was lost.

**Cause.** The file must be on disk before a plan names it, and nothing told a second run that the first had stopped between the two.

**Fix.** The folder notes the spare's public key in `spare.next` until the plan is signed. A second run with that file finishes the job.

**Rejected.** Overwriting or adopting any file that the plan doesn't name. In a folder from a backup, that may be the network's real spare, or a stolen one.

**Test.** `naming_a_spare_is_finished_by_a_second_run_and_takes_no_other_file` in `crates/operator/setup/tests/restored`.
