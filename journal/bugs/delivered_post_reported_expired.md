# A restored app reported a delivered post as expired

**Found by** a tester, which is a model, on real processes. It came with the pace of [the roster's lists](../traces.md).

**How it showed.** Ana posted three times to a group of 25, saw all delivered, and closed her app. Once restored, she was told that a post had expired with no receipt.

**Cause.** The list that would have struck the post was waiting for its pace.

**Fix.** We first let a list that had become empty go at once, which left the same bug while any other message was unconfirmed. [The pace is now gone](delivered_texts_reported_forgotten.md).

**Tests.** The script of this name, and `nothing_is_reported_once_a_flood_has_all_been_confirmed`.
