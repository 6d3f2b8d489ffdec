# A text was reported expired 45 s early

**Found** in 0.5.0 by fault trials, which a model traced.

**How it showed.** In trials 213000891 and 213001122, a device that was decades slow was put right while its gateway's clock stepped ahead.

**Cause.** The device's due time came from a clock that the app knew to be behind its gateway's.

**Fix.** Such a device's due time is taken from the gateway's reading.

**Tests.** Those trials.
