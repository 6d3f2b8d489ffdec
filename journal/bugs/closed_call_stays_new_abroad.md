# A call that a colleague has closed stays new for a dispatcher abroad, and her take opens it again

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** WRONG. **Promise:** C6, C14, C7.
- **Trigger:** plain use. Bea, in Hill, is shown a call while Bob is off. He starts, takes it and closes it. The border is up.
- **Effect:** 60 s later it is still new for her. She takes it, and is not told of the close: Bob's and Ana's lines go from "closed by bob" to "taken by bea". So a second crew is sent. The journal says that she hears of their marks when she makes one, but her take wins over the close.
- **Cause (read):** marks go to her only in `answer_marks` (client/calls/abroad.rs). Nobody knows that she shows the call. She could write `Marks(word, empty)` on showing it, and desks could write each change (marks, words) to those who have written of that call. The node also makes her a copy, so it could note that.
- **Repeats:** 2 of 2. The control passes. **New with 43f8cd2d:** both older programs pass, as she never has the call.

**Fix.** [Letters keep her copy of the call alike](../dispatchers-abroad.md), which also has the cost.

**Tests.** The script, and `a_dispatcher_abroad_hears_what_a_colleague_does_with_a_call_that_she_shows` in the engine's `travels`. Both failed without the fix.
