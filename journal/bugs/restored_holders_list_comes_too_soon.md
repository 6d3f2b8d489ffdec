# A restored dispatcher abroad doesn't get her call from a colleague who starts later

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** She restored her backup in another county while holding a call. Her colleague started afterwards, and she never got the call, though he and the caller saw it as hers.

**Cause.** His app answers her list of calls once, and may read it before his gateway has given him that call.

**What is left to try.** Have his app wait until it has all of its gateway's calls.

**Test.** The script of this name, which is expected to fail.
