# A successor gets a call without its name

Found by a tester, which is a model.

**How it showed.** It stays "Unknown" with the caller's app open.

**Cause.** She answers the desk's question under a newer key for calls than the call's.

**Fix.** None yet. See [restored_desk_loses_callers_name](restored_desk_loses_callers_name.md).

**Test.** `checks/bugs/calls/successor_gets_call_without_name.py`, which is expected to fail.
