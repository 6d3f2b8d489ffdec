# A dispatcher who was dropped while abroad went on answering callers

**Found by** a tester, which is a model, on real processes.

**How it showed.** Her reply reached the caller, and no desk had a line for it.

**Cause.** [The fix at home](unlisted_reply_reaches_caller.md) needs the plan that drops her, and no plan crossed a border.

**Fix.** [Her home's gateway mails her each new plan](revocation_deafens_desk_abroad.md). It hears of a published one 15 s before it runs it, so she is still listed when that letter goes. Her app then refuses her replies.

**Test.** The script of this name, which failed without the fix.

**Later.** She had only that one letter. Now [any letter of hers draws the plan](../dispatchers-abroad.md#letters-that-need-no-particular-gateway), which `a_dispatcher_who_was_dropped_on_her_way_abroad_is_told` tests.

**What is left.** A reply that she sends before the plan has crossed the border still reaches the caller.
