# A restored dispatcher abroad didn't get her call from a colleague who started later

**Found by** a later tester, which is a model, on real processes.

**How it showed.** She restored her backup in another county while holding a call. Her colleague started afterwards, and she never got the call, though he and the caller saw it as hers.

**Cause.** His app answered her list of calls once, and read it before his gateway had given him that call.

**Fix.** His app keeps such a list in memory until it has its gateway's calls.

**Tests.** The script of this name.

**Cost.** If his app stops in that moment, she gets the call only at her next start.
