# A colleague's Cancel refused a live order

A tester, which is a model, found it. The fix for [a colleague's Cancel](cap_update_after_colleagues_cancel.md) caused it. A Cancel for one branch of a split warning refused the other branch's order.

**Cause.** Every update of the ended message counted as cancelled, even if the Cancel named a later message.

**Fix.** That holds only if the Cancel names nothing beyond the ended message's own line, as on the app that read it.

**Test.** The script of this name in `checks/bugs`.
