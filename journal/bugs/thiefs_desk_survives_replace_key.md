# The remedy for a stolen folder signs the thief's desk with the new key

Found by the tester `plans`, a model.

**How it showed.** A thief lists their own desk. With no backup, the operator copies the newest plan from a node, and runs `replace-key --spare --overrule`. The thief reads the next call, and no command names the desks or alerters that it kept. The manual does ask for one's own plan with `--overrule`, but not where a thief has only added, and it tells those with no folder to copy a node's. Where a thief has revoked, a refused `publish` also advises copying a node's plan, which is the thief's, and doesn't mention `--overrule`.

**Cause.** `operator/setup/src/deployment/replacement.rs` signs whichever plan is in the folder, and prints only a serial. `harbor/src/region.rs` has the advice.

**Open.** `checks/bugs/operator/thiefs_desk_survives_replace_key.py` shows it.
