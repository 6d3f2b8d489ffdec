# A restored dispatcher sends a call that she had closed to the next desk

Found by the tester `standby`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** A desk's only dispatcher restored a backup from while a call was open. It was new for her again, and a minute later at the next desk, though its caller read "closed".

**Cause.** Only her lost device and the caller knew of the close. A gateway forgets a call at its close, and no desk closes a call on its caller's word. By reading, a restored colleague also replaces the gateway's record of another's take.

**A fix to try.** The gateway could keep a closed call's marks for some days, sealed for its dispatcher, as it does a taken one's.

**Test.** The script, which is expected to fail.
