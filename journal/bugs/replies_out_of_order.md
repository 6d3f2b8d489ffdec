# A desk's replies were shown in the order of arrival

Found by the tester `phones`, a model.

**How it showed.** After the caller's gateway died, "Stay where you are" came below "Leave now", with no gap.

**Cause.** A reply had a nonce and no place.

**Fix.** Each reply lists the nonces of its dispatcher's earlier replies to that caller which are not confirmed yet. The caller holds a line for each that it lacks, which turns missing at its expiry.

**Test.** `a_reply_that_is_overtaken_keeps_its_place` in `crates/resident/engine/tests/calls/words.rs`.

**What was ruled out.** A count for each caller would need a series and a handshake to get through a restore at either end, and a desk has neither with a caller.

**Cost.** About 9 bytes on a reply, and 4 for each that is unconfirmed. It lists the latest 32, so an earlier one than those comes at the end.

**With a name and without.** Seed 613 of `no_call_rests_on_one_device_and_nobody_is_told_what_is_false` had two of one dispatcher's replies change places. The caller had made one call with her name and one without.
A desk keeps those apart under two numbers, and a reply listed only those under its own, but she reads all in one conversation. A reply now lists those under both, if the other is among her mailbox's latest 16 calls.
The desk works the pair out from the ticket each time, so it stores no link between them and shows none. To cancel a reply to such a caller always costs one letter. The seed is now part of that test.
