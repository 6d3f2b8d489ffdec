# An app that was upgraded on a full device could not call

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** With 32,000 texts, the app failed to open with "database or disk is full".

**Cause.** Version 7 builds two indexes with a row for every message, which need more than the reserve.

**Fix.** They only make reading faster, so the migration leaves them out, and the first start that has room builds them.

**Tests.** `a_long_history_is_upgraded_on_a_full_device`, in the desktop's `full_device.rs`.
