# A restored app awaited texts that its lost device had confirmed

**Found by** a tester, which is a model, in two records of load runs on real processes.

**How it showed.** Their places said "still on its way" until they expired.

**Cause.** The app took an introduction as proof that its sender had had no receipt. But a restored sender introduces herself too, as does a check-in that is brought back.

**Fix.** Someone whom the roster lists is no new contact, and a second envelope's introduction proves nothing. Those gaps now say that they may be on the old device.

**Tests.** `what_her_lost_device_confirmed_is_not_awaited_though_its_sender_was_restored_too`, and the test after it.
