# A revived check-in is shown below a later text

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** WRONG. It breaks B5 and F4. app-behaviour.md says that it goes again "with its own time and place".
- **Trigger:** plain use: writing offline, and one cancellation.
- **Steps:** offline, Ana checks in with "Staying at home", texts "We had to leave", and checks in again. Once that is saved she cancels it.
- **Effect:** Ben reads "We had to leave" and then "Staying at home", with no divider. Ana reads the true order.
- **Cause (read):** as in `revived_check_in_below_later`. The engine's `cancel_check_in` (`resident/engine/src/engine/family.rs`) lets an unnumbered draft come last unless a check-in or an emergency followed it. Texts don't count, and a need that stands always goes.
- **Repeats:** 2 of 2. The control passes. **0.5.0 passes: a regression**, as it revived nothing.

**Fix.** A replaced draft [takes its number when a later message does](../check-ins.md#bringing-a-replaced-one-back), so it always comes back in its own place.

**Tests.** `a_check_in_that_was_replaced_as_a_draft_keeps_its_place_however_late_it_is_brought_back`, `whatever_is_replaced_or_cancelled_the_rest_is_shown_in_order`, and the script of this name.
