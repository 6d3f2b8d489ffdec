# The remedy for a stolen folder signs the thief's desk with the new key

Found by the tester `plans`, a model.

**How it showed.** A thief lists their own desk. With no backup, the operator copies the newest plan from a node, and runs `replace-key --spare --overrule`. The thief reads the next call, and no command names the desks or alerters that it kept. The manual does ask for one's own plan with `--overrule`, but not where a thief has only added, and it tells those with no folder to copy a node's. Where a thief has revoked, a refused `publish` also advises copying a node's plan, which is the thief's, and doesn't mention `--overrule`.

**Cause.** `operator/setup/src/deployment/replacement.rs` signs whichever plan is in the folder, and prints only a serial. `harbor/src/region.rs` has the advice.

**Fix.** `replace-key --overrule` leaves out the desks and alerters that the folder's `signed-here.plan` lacks, names them, and doesn't retire their keys. A refused `publish` mentions `--overrule`.

**Tests.** `overruling_leaves_out_whom_the_folder_never_signed_and_they_may_be_listed_again` in `crates/operator/setup/tests/restored.rs`, and the script.

**Partly open.** With no backup at all, as in the script, nothing tells the thief's desk from the operator's. They are kept and named, which the script accepts, and the thief reads calls if the operator publishes regardless. Nodes that a thief has added or given new keys are kept from any copied plan.

**What failed.** Leaving out every desk in that case gave a region in which nobody could call: `harbor app call` failed with "this plan has no desk that takes calls".
