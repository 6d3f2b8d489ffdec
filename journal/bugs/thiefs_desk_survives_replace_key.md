# The remedy for a stolen folder signs the thief's desk with the new key

Found by the tester `plans`, a model.

**How it showed.** A thief lists their own desk. With no backup, the operator copies the newest plan from a node, and runs `replace-key --spare --overrule`. The thief reads the next call, and no command names the desks or alerters that it kept. The manual does ask for one's own plan with `--overrule`, but not where a thief has only added, and it tells those with no folder to copy a node's. Where a thief has revoked, a refused `publish` also advises copying a node's plan, which is the thief's, and doesn't mention `--overrule`.

**Cause.** `operator/setup/src/deployment/replacement.rs` signs whichever plan is in the folder, and prints only a serial. `harbor/src/region.rs` has the advice.

**Fix.** `replace-key --overrule` leaves out the desks and alerters that the folder's `signed-here.plan` lacks, names them, and doesn't retire their keys. A refused `publish` mentions `--overrule`.

**Tests.** `overruling_leaves_out_whom_the_folder_never_signed_and_they_may_be_listed_again` in `crates/operator/setup/tests/restored`, and the script.

**Second fix.** With no backup, nothing told the thief's desk from the operator's, so it was kept and only named. The spare key's file is the one thing that the thief never had, so it now lists the keys that were trusted when it was made.
With no plan of its own, `--overrule` leaves out every other desk and alerter, and revokes every other node, unless `--keep` names it. None is retired, so the command can be repeated.
With a spare of an earlier release, it refuses until the operator names their desks. [A folder that has its own plan](overrule_keeps_thiefs_revocation.md) signs that.

**Tests.** `with_no_backup_only_the_keys_that_the_spare_vouches_for_or_that_are_named_stay` and `where_nothing_vouches_for_the_desks_the_operator_must_name_their_own`, in the same file.

**Cost.** Version 3 of a spare's file. Whatever the operator has listed since it was made must be named.

**What failed.** Leaving out every desk gave a region in which nobody could call: `harbor app call` failed with "this plan has no desk that takes calls".

**Third fix.** With no backup and a spare of an earlier release, a thief's nodes were still kept, as nothing in the folder tells them apart. But every node still has the plan that was installed on it, which no thief's replaces.
The command now refuses until that is in the folder as `own.plan`, or the operator names their nodes, and it revokes those that are not named.
`an_old_spare_key_and_no_backup_leave_out_a_thiefs_node` and `the_plan_that_was_installed_on_a_node_stands_in_for_a_backup` show both ways.
