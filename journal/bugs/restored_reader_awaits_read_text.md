# A restored reader awaited a text that he had read

**Found** by a tester, which is a model, in one of 13 restores under load. 0.5.0 has it too.

**How it showed.** A text passed a photo and was delivered. Its reader then restored a backup, and saw "still on its way" for that text for good.

**Cause.** After a restore, a sender says up to which number all is settled. The reader took every later number to be unconfirmed, though receipts can come out of order.

**Fix.** Only the first later number is known to be unconfirmed, so only that one is awaited. The rest of the gap says that it may have gone to the other device, until it is filled.

**What was not built.** The sender could say whether all later numbers are unconfirmed, but the aside has no free bit. Telling of confirmed numbers as if they were replaced check-ins would hide that the reader lacks them.

**Tests.** `a_text_that_passed_another_and_was_confirmed_before_a_restore_is_not_awaited` in the client's `restore.rs`. The tester's script passes too.

**Cost.** If several messages are under way at a restore, only the oldest is called missing if it never comes. Their sender is still told of each.
