# A revived "I'm safe" stood below "The roof has fallen in"

**Found by** a tester, which is a model, on real processes.

**How it showed.** Family called him safe after he had cancelled a check-in that had replaced a draft.

**Cause.** The revived draft took a number after the text's.

**Fix.** A replaced draft [takes its number when a later message does](../check-ins.md#bringing-a-replaced-one-back), so it always comes back in its own place.

**Tests.** `a_check_in_that_was_replaced_as_a_draft_keeps_its_place_however_late_it_is_brought_back`, `whatever_is_replaced_or_cancelled_the_rest_is_shown_in_order`, and the script of this name.
