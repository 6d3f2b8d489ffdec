# A closed call came again once a full phone had room

Found by a tester, which is a model.

**How it showed.** A temporary identity made a waiting call, and a desk closed it. After a reload with room, the desk had it again as new.

**Cause.** The resident's own identity still had the call, and [a full store can't note](stand_in_strands_waiting_call.md) that it has gone.

**Fix.** The page keeps the labels of the calls that a temporary identity has seen closed, in the tab and on the device. Each engine gives those up before it dials.

**Test.** The script.

**Left, on purpose.** A call that is still open does go again. The temporary identity ends with its page, so the desk would have no other way to answer her. So does one whose labels a full device could keep only in a tab that has since closed.
