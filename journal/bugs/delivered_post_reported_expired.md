# A restored app reported a delivered post as expired

**Found by** a tester, which is a model, on real processes. It came with the pace of [the roster's lists](../traces.md), and is fixed in part.

**How it showed.** Ana posted three times to a group of 25, saw all delivered, and closed her app. Once restored, she was told that a post had expired with no receipt.

**Cause.** The list that would have struck the post was waiting for its pace.

**Fix.** A list that has become empty goes at once.

**Tests.** The script of this name, and `nothing_is_reported_once_a_flood_has_all_been_confirmed`.

**Left.** If some other message is still unconfirmed, the list waits for up to a minute, and an app that is lost in that minute leaves the stale one. Without the pace, lists held up the mirror's copies of saved texts, which is worse.
The test is `known_issue_no_text_of_a_flood_is_reported_that_was_confirmed_in_its_apps_last_minute`.
