# A call from the road was taken in two counties, and neither desk was told

**Found by** a tester, which is a model, on real processes. It came with the fix that brings a waiting call to the host's desks.

**How it showed.** Ana called with no gateway, and came to a shelter under a treaty. The host's desk and her own each took the call, with no sign of the other.

**Cause.** Her device makes the second call under another identity, and nothing joins the two.

**Fix.** Words that a device has given to two networks say so, and each desk shows "Another desk may have this call too."
They say it by a fifth byte of their nonce, which is zero, so a desk of 0.5.0 reads the same call and only lacks the warning.

**What was rejected.** A new form of call, which a host of 0.5.0 could not open. A warning on every call from another county, which the host's desk could not give.

**Tests.** The script of this name, and `each_of_two_counties_desks_is_told_that_another_may_have_a_call` in the engine's `travels`. Both failed without the fix.

**Cost.** One byte of such a call.

**Later.** A copy that was sealed before its link dropped had no warning. It is now sealed anew under the same id, and a desk reads the warning from any sealing.

**What is left.** Two counties' desks don't see each other's marks.
