# A call gave a place that the caller had left

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** The form kept an exact fix while rough ones said that she was 3 km away.

**Cause.** The last exact fix was kept without limit.

**Fix.** A fix is dropped once a rough one rules it out, or once it may be a minute old. The device is asked again every 15 s, as one that stands still reports nothing.

**Tests.** `browser/positions.test.js`.
