# A desk whose app hung sounded no alarm

Found by the tester `calls`, a model.

**How it showed.** After Ctrl-Z no call could reach the desk, and its page said nothing.

**Cause.** The page watched only for a closed socket or a new status.

**Fix.** A desk's page asks its app something every 5 s, and sounds the alarm after 15 s with no answer.

**Test.** `checks/bugs/calls/frozen_app_no_alarm.py`, in a browser.
