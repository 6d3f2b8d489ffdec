# A dispatcher abroad who holds a call never gets its later words while any app at home runs

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** WRONG/STALL. **Promise:** C14, C8, C1 ("with all its words").
- **Trigger:** plain use. Bea, in Hill, takes a call, and a colleague's app starts in Bay, even unattended.
- **Steps:** Ana adds "We have moved to the roof". The border is up.
- **Effect:** Ana reads "taken by bea", and Bea lacks the words after 90 s. They come only when she is back in Bay. Bob's app has them.
- **Cause (read):** `evacuees` (node/core/src/apps/calls.rs) is used only if no desk is left, even for a word that is addressed to the holder. Bob's app, which knows from her letter that she holds the call from abroad, writes nothing to her.
- **Repeats:** 3 of 3, with Bob at her desk or at another. The control passes. **New with 43f8cd2d:** both older programs pass, as she never has the call.

**Fix.** [Letters keep her copy of the call alike](../dispatchers-abroad.md), which also has the cost.

**Tests.** The script, and `a_holder_abroad_gets_later_words_wherever_she_took_the_call` in the engine's `travels`. Both failed without the fix.
