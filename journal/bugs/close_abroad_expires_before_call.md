# Letters from a dispatcher abroad expired before their call

**Found by** a tester, which is a model, on real processes.

**How it showed.** In a region that keeps mail for 14 days, a colleague who started on the fourth day got a closed call as new. In `call_put_back_abroad_expires` he never got a call that was put back.

**Cause.** Calls had just been given their region's lifetime, and letters between dispatchers kept 72 hours.

**Fix.** They have a call's lifetime.

**Tests.** Both scripts, which failed without the fix.
