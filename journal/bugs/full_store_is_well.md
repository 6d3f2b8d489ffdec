# A gateway that refused every text was called well

**Found by** the tester `operator`, a model.

**How it showed.** `status` listed no problem, and `watch --once` exited with 0.

**Cause.** The watch worried at 90% full, and texts are refused from 75%.

**Fix.** The node lists the problem `room` for as long as it is too full for a short text, which its health report carries to the watch.

**Tests.** `a_store_too_full_for_texts_is_listed_until_a_plan_raises_its_quota` in `node/daemon/tests/node/disks.rs`, and the script of this name.

**Cost.** None. A report has no bit left for it, so the watch says only "see its status".
