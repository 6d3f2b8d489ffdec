# A closed call is new at the desk that replaces its holder

Found by the tester `third`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** Maria took a call, moved to another gateway while hers was down, and closed it there. Tom then replaced her. The call came to him as new, while its caller read that it was closed. It is a regression: 85cb530 and a build from before feeaa332 pass.

**Cause.** Since [that fix](taken_call_mailed_to_absent_holder.md), her gateway keeps a taken call after mailing it, and never hears of the close. It sends the call on when she is revoked, without her marks, and a desk that was listed after the close has none.

**Test.** The script of this name, which is expected to fail.
