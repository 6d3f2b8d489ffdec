# A restored desk loses a caller's name

Found by a tester, which is a model.

**How it showed.** It shows "Unknown", while a colleague has the name.

**Cause.** An enrolled caller leaves her name out, and only she is asked for it.

**Fix.** None yet.

**Test.** `checks/bugs/calls/restored_desk_loses_callers_name.py`, which is expected to fail.

**What failed.** Each attempt took fault trial 51007570 past the 16 hours that its test allows. Without them it took 15.0 to 15.8 hours on the same builds. Why a few bytes cost hours there was not traced.

| attempt | the scripts | the trial, in hours |
| --- | --- | --- |
| The name in every call | This and `successor_gets_call_without_name` pass | 16.2 to 17.9 |
| That, and 17 bytes saved on each late call | Not run | 17.8 |
| A desk asks in a remark, and any dispatcher who has the name adds it | Only this one passes | 18.7 |
