# After a block and a restore, delivered texts were awaited

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Five texts that her lost device had confirmed were "still on their way".

**Cause.** All after the sender's oldest unconfirmed message was taken as unconfirmed, but one that a block discarded stays so while later ones are confirmed.

**Fix.** That is not inferred if the oldest is one that was discarded.

**Tests.** `what_her_lost_device_confirmed_after_a_block_is_not_awaited`, in `crates/resident/engine/tests/people`.
