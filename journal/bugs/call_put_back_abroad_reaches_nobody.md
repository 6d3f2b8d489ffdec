# A call that a dispatcher abroad takes and puts back reaches no other desk

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** STALL (an emergency call is with nobody while Bob is on shift, and its caller reads "shown by bea"). **Promise:** C1, C11.
- **Trigger:** plain use. An evacuee calls at the shelter where her county's dispatcher is, so no copy lies at home.
- **Steps:** Bea (in Hill) takes Ana's call, puts it back, and stops her app. Bob starts in Bay. The border is up, and Ana's app runs.
- **Effect:** Bob has nothing after 80 s. By the code only Ana's app sends it again, after 30 minutes, and never if it is closed.
- **Cause (read):** the take makes Ana's app release the call. `send_marks_home` (client/calls/abroad.rs) sends only `Marks`, with no sealed word, and no gateway abroad keeps the call. Sending the word with its marks (`ToDispatcher::Mine { sealed, marks }`) should mend it, and would also give colleagues the calls that she has taken or closed there.
- **Repeats:** 2 of 2. The control passes. **A regression from 43f8cd2d:** 867559bb passes. On 0.5.0 the script reaches no verdict.

**Fix.** [Letters keep her copy of the call alike](../dispatchers-abroad.md), which also has the cost.

**Tests.** The script, and `a_call_that_is_put_back_abroad_reaches_a_colleague_with_its_replies` in the engine's `travels`. Both failed without the fix.
