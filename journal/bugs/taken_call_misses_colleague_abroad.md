# A taken call doesn't reach the next shift abroad

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** A call was taken at home and left open. The next dispatcher started in another county, and did not get it. Before [a fix for closed calls](closed_call_comes_as_new_abroad.md) he got it, but as new.

**Cause.** The keeper holds back a taken call as it does a closed one, as it can't send him the marks.

**What is left to try.** Send him the marks with the call.

**Test.** The script of this name, which is expected to fail.
