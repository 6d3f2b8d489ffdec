# A closed call comes as new to a dispatcher who has been abroad before

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** A copy of a call left for the host where he had last worked. A colleague then closed the call at home, and he later got it as new.

**Cause.** The keeper looks at the marks only as the copy leaves.

**What is left to try.** Send the close after the copy.

**Test.** The script of this name, which is expected to fail.
