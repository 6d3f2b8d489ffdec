# A later block for the south sounded the north's alert again

**Found by** a later tester, which is a model, on real processes.

**How it showed.** Issuing the file again signed the north's unchanged words anew, and they came as news.

**Cause.** [The fix for a second tide](cap_second_tide_is_silent.md) took any version with more blocks in effect for news.

**Fix.** One with the same words and the same end is not.

**Tests.** The script of this name.

**Cost.** None.
