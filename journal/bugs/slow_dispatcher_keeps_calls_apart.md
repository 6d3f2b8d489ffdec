# A dispatcher's wrong clock joined two calls that had not overlapped

Found by a review of the known issues, which a model made.

**How it showed.** Her clock was an hour fast, and another desk got a restored caller's closed call with her next.

**Cause.** A mark was dated by her device's clock, even where her gateway's disagreed.

**Fix.** Where the two disagree, a mark has the earlier reading that is not before its word's own date.

**Tests.** `a_closed_call_stays_apart_from_her_next_though_its_dispatchers_clock_is_wrong` in the engine's `calls`.
