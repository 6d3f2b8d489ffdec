# A call expired after 72 hours, whatever its region's lifetime

Found by a review of the known issues, which a model made.

**How it showed.** With a lifetime of 14 days, a desk that was back after four had no call.

**Cause.** The lifetime was a constant.

**Fix.** A call has its region's lifetime, but at least 72 hours. Replies and marks keep 72 hours.

**Tests.** `a_call_has_the_lifetime_that_its_region_sets` in the engine's `calls`.
