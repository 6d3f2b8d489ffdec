# A spare key that was made from a stale folder is void after the remedy, and nothing says so

Found by the tester `plans`, a model.

**How it showed.** `spare-key` from a backup gives a plan that is refused. The operator copies the newest plan in and signs, as `publish` tells them. That drops the handover without a word, so once the key is lost, `replace-key --spare` fails. The app that published holds a serial 10^12 too high, and refuses every later plan.

**Cause.** As replace_key_from_backup_splits: `operator/setup/src/deployment.rs` drops the handovers of `signed-here.plan`. `harbor/src/app.rs` gives the app the plan before the gateway has judged it.

**Fix.** As for [replace_key_from_backup_splits](replace_key_from_backup_splits.md). The mending plan names the spare, and outranks what the app holds.

**Tests.** `the_mending_plan_keeps_the_handovers_of_a_refused_one` in `crates/operator/setup/tests/restored`, and the script.

**Cost.** A spare that was made stays the region's spare though its own plan was refused, so its file must be kept.
