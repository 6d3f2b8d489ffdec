# A call stayed with a dispatcher who had fled abroad

Found by a tester, which is a model.

**How it showed.** Her unattended app answered it at a host's gateway, and the desk at home got nothing.

**Cause.** A node has several ways to hand mail to someone who is near, and only some left calls out.

**Fix.** A dispatcher's app declines calls while it is abroad, whichever way they came.

**Test.** `checks/bugs/calls/call_stays_with_dispatcher_abroad.py`.
