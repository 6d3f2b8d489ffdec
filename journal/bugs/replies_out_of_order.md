# A desk's replies were shown in the order of arrival

Found by the tester `phones`, a model.

**How it showed.** After the caller's gateway died, "Stay where you are" came below "Leave now", with no gap.

**Cause.** A reply had a nonce and no place.

**Fix.** Each reply lists the nonces of its dispatcher's earlier replies to that caller which are not confirmed yet. The caller holds a line for each that it lacks, which turns missing at its expiry.

**Test.** `a_reply_that_is_overtaken_keeps_its_place` in `crates/resident/engine/tests/calls/words.rs`.

**What was ruled out.** A count for each caller would need a series and a handshake to get through a restore at either end, and a desk has neither with a caller.

**Cost.** About 9 bytes on a reply, and 4 for each that is unconfirmed. It lists the latest 32, so an earlier one than those comes at the end.
