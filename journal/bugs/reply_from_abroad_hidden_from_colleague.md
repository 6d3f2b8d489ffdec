# A colleague lacks the replies of a dispatcher abroad

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** WRONG. **Promise:** C14.
- **Trigger:** plain use. Bea, in Hill, takes a call, replies "A boat is coming", and puts it back. Bob starts in Bay, and the border is up.
- **Effect:** he has the call as new, with no reply and no gap, after 60 s. It comes only when she is back in Bay.
- **Cause (read):** `share_reply` only tells her gateway, which is dropped abroad (`stays_at_home`). `send_marks_home` has no twin for replies, though `ToDispatcher::Said` is still read.
- **Repeats:** 6 of 6 in variants. The control passes. **New with 43f8cd2d:** both older programs pass, as she never has the call.

**Fix.** [Letters keep her copy of the call alike](../dispatchers-abroad.md), which also has the cost.

**Tests.** The script, and `a_call_that_is_put_back_abroad_reaches_a_colleague_with_its_replies` in the engine's `travels`. Both failed without the fix.
