# A reply that was cancelled by command still went

Found by a tester, which is a model.

**How it showed.** With no app running, `cancel` exited with 0, the caller got the reply, and a colleague saw it as sent.

**Cause.** The command ended before its app had attached.

**Fix.** It waits for a gateway, as it does for any message.

**Test.** `checks/bugs/calls/cancel_with_closed_app_tells_nobody.py`.
