# A restored folder trusted a stolen key again

Found by the tester `operator`, a model.

**How it showed.** A stolen node was revoked, and reinstated with a new key. The folder was restored, and given the newest plan. The next `sign` trusted the stolen key, and locked the real node out.

**Cause.** A key file in the folder outranked the plan, and no plan remembered which keys had gone. Nodes took any plan with a higher serial, and a serial is only the time of signing.

**Fix.** Plan format 4 lists every node's, desk's and alerter's key that a plan has dropped. A node or app refuses a plan that trusts one of those, that has lost one from the list, or that drops a key without listing it.
A node lists that as a problem, and doesn't pass the plan on. `sign` takes a node's key from the latest plan, unless `keys` has noted that a new one replaces that very key.

A refused plan may still be held by the app that published it, or by nodes that were cut off. So the folder keeps the plan that it signed last, and the next one accounts for both that and the one that was copied in.

**What was weighed.** A hash of the previous plan would catch every stale folder, but a node that has missed a plan couldn't check it. Letting every new operator's key off the list would suit a theft, but a lost laptop leads to
`replace-key` on a backup, and nodes can't tell the two apart. So that takes `--overrule`.

**Tests.** `crates/operator/setup/tests/restored`, `crates/node/stack/tests/bulletins/restored.rs`, and the script.

**Cost.** 8 bytes of plan for each retired key. A dispatcher or alerter who is taken off the list needs a new identity to return, and a mistaken revocation or `--renew` can't be taken back.

**Keys that an earlier release dropped** are on no list, so a backup's region file could list such a desk again. But the backup also has the plan that it signed, which those releases left in each node's folder. A desk or an alerter that this plan has, and a copied plan lacks,
is now retired wherever the plans between them kept no list. `a_backup_lists_no_desk_again_that_an_earlier_release_dropped` shows it. A desk that only a refused plan had added then needs a new identity too.

**A limit.** Where no plan in the folder has the key, no file tells it from a new desk's. [limits.md](../../docs/limits.md#plans-and-modems) has the proof.
