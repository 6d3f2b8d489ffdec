# Ending one need ended another

**Found** by a tester, which is a model, in a fix that had not been released.

**How it showed.** A wordless request to Eli was ended along with one to Ben that was sent within 10 s of it.

**Cause.** The fix of [unticked_relative_keeps_need](unticked_relative_keeps_need.md) took missing words for erased ones.

**Fix.** Two requests are the same only if their items and words are.

**Tests.** The script of this name.
