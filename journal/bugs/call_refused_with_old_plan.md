# `call` said that there was no desk

Found by the testers `calls` and `operator`, models.

**How it showed.** An app whose plan had no desk refused to call, though its gateway had the plan with one.

**Cause.** The command looked at the plan before the app had attached.

**Fix.** `call` and `send --emergency` fetch the gateway's plan before they say so.

**Test.** `checks/bugs/calls/call_refused_with_old_plan.py`, as the fault is in the command's own process.
