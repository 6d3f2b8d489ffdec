# A revived check-in is shown below the later one that replaced it

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** WRONG. It breaks B5, F4 ("none can be replayed as new") and F5. app-behaviour.md says that it goes again "with its own time and place".
- **Trigger:** plain use. Two check-ins are written offline, and the second is cancelled after it was read but before its receipt has come.
- **Steps:** Ana checks in with "Staying at home" and then "Leaving now". Ben reads the second while her app is closed. She cancels it offline.
- **Effect:** Ben reads "Leaving now" and then "Staying at home", which `family` gives as her latest check-in.
- **Cause (read):** `Client::cancel_check_in` (`resident/client/src/client/check_ins.rs`) revives a draft that never had a number, so it gets the next one. The engine's `cancel_check_in` (`engine/family.rs`) leaves the cancelled one out of `is_outdated`, though that had set out.
- **Repeats:** 2 of 2. The control passes. **0.5.0 passes: a regression**, as it revived nothing.

**Fix.** A replaced draft [takes its number when a later message does](../check-ins.md#bringing-a-replaced-one-back), so it always comes back in its own place.

**Tests.** `a_check_in_that_was_replaced_as_a_draft_keeps_its_place_however_late_it_is_brought_back`, `whatever_is_replaced_or_cancelled_the_rest_is_shown_in_order`, and the script of this name.
