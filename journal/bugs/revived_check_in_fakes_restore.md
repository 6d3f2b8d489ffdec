# A revived check-in makes its reader see a restore that never happened

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** WRONG. It breaks B5 and M6, and misuses R9's divider.
- **Trigger:** plain use: writing offline, and one cancellation.
- **Steps:** offline, Ana checks in three times and writes a text. Once they are saved she cancels the last check-in, and checks in again.
- **Effect:** Ben has a `restored` divider for good. Two variants gave two dividers and a second, false `missing`.
- **Cause (inferred):** `Client::revive` (`resident/client/src/client/check_ins.rs`) keeps a draft's old `naming`, so it is sealed with a later number and an earlier mark. The reader's log (`log/withdrawing.rs`, `Log::withdraw`) then finds a fork once a later check-in names it as replaced. It needs a message after the cancelled one.
- **Repeats:** 2 of 2, 12 of 12 variants, and once in a load run. The control passes. **0.5.0 passes: a regression.**

**Fix.** A replaced draft [takes its number when a later message does](../check-ins.md#bringing-a-replaced-one-back), so it always comes back in its own place.

**Tests.** `a_check_in_that_was_replaced_as_a_draft_keeps_its_place_however_late_it_is_brought_back`, `whatever_is_replaced_or_cancelled_the_rest_is_shown_in_order`, and the script of this name.
