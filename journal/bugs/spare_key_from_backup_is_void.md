# A spare key that was made from a stale folder is void after the remedy, and nothing says so

Found by the tester `plans`, a model.

**How it showed.** `spare-key` from a backup gives a plan that is refused. The operator copies the newest plan in and signs, as `publish` tells them. That drops the handover without a word, so once the key is lost, `replace-key --spare` fails. The app that published holds a serial 10^12 too high, and refuses every later plan.

**Cause.** As replace_key_from_backup_splits: `operator/setup/src/deployment.rs` drops the handovers of `signed-here.plan`. `harbor/src/app.rs` gives the app the plan before the gateway has judged it.

**Open.** `checks/bugs/operator/spare_key_from_backup_is_void.py` shows it.
