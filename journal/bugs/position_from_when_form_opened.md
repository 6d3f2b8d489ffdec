# A position was where its form had been opened

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** After a drive of 5 km, "Where this device is" sent the old place.

**Cause.** The form asked the device once.

**Fix.** It follows the device as [a call's form](call_sends_abandoned_position.md) does.

**Tests.** `browser/positions.test.js`.
