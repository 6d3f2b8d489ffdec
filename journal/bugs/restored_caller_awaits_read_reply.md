# A restored caller was told that a delivered reply was on its way

Found by the tester `porch`, a model. 85cb530 held no places for replies.

**How it showed.** Ana read Maria's reply, and restored an older backup. Dev's reply then brought a line for Maria's that stayed pending, and would have turned missing.

**Cause.** A reply lists its colleagues' of the last 72 hours, confirmed or not, and every one that the caller lacked was pending.

**Fix.** For 72 hours after a restore such a line is `elsewhere`, as a text's is. The rule for texts, which ends at the first new line, would not do: a later reply can be the first to list the old one.

**Tests.** The script, and `a_restored_caller_awaits_no_reply_that_her_lost_device_had` in the engine's `calls/restores.rs`.

**Cost.** In those hours a reply that is really late or lost has that line too, [unless her first call came after the restore](late_reply_said_on_old_device.md). It is still shown in its place if it comes.
