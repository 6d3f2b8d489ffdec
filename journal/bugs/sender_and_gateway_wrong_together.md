# A sender and her gateway whose clocks are wrong together

**Open.** These three were listed by the models that wrote the client's clocks, and another looked at them again. No code was changed.

| how it shows | the other story, in which the reader gets the same bytes and the same age | test |
| --- | --- | --- |
| Both are an hour slow, and her text from after an unblock is folded | Both are right. She wrote it in the block, and it lay for an hour on a node that was off | `a_slow_senders_text_from_after_a_block_is_not_folded` |
| Both are a day slow, and the gap before her text is `missing` a day early | Both are right, and the text lay for a day on a node that was off | `a_sender_who_is_a_day_slow_with_their_gateway_has_no_gap_called_missing_early` |
| Her gateway is five hours fast and her device more, the text lies for ten on a node that is off, and its gap is pending five hours too long | Her gateway is right, and the node was off for five hours | `a_gap_is_not_said_to_be_on_its_way_past_its_expiry_though_its_sender_and_her_gateway_are_fast` |

**No app can cure them alone.** Plain tests require the opposite answer in each other story.

**The third has no cure.** Every node counts the same times in both stories, and the one that was off need have no clock.

**The first two have one, where no node on the way has restarted.** It is not built.

| option | why not |
| --- | --- |
| A bundle says whether running nodes have counted its whole age, as [an alert does](../whole-ages.md) | This is the cure. The bit must cross each carrier, and be cleared by every restart, mirror and stick. Any place that forgot to would unfold texts from a block |
| The reader asks the sender what her clock reads | To ask only after a block tells her of it, and to ask always costs two envelopes for each text after an outage. [Such questions once lost a text](../clocks-only-label.md) |
| The reader learns her clock's error from her earlier texts | Texts that lay on one dark node show the same error, and a first text has none before it |
