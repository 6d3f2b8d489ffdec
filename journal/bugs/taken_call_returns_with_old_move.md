# An old backup of a move brought a taken call back as new

Found by a tester, which is a model. It came with the fix of [moving_out_withholds_call](moving_out_withholds_call.md).

**How it showed.** The move's backup was restored again after 20 days, and another desk got its waiting call, which had been taken and left open.

**Cause.** A move sent its waiting calls whatever their age. Gateways also kept an old call's marks only if it was closed.

**Fix.** A move keeps back a call that is over 72 hours old, as any backup does, and gateways keep the marks of a taken call too.

**Test.** The script.
