# A new plan took a renumbered USB modem off the air

**Found by** a tester, which is a model, on real processes.

**How it showed.** After a brownout the node followed its modem from `ttyACM0` to `ttyACM1`. Any new plan then lost it, until someone came.

**Cause.** A plan starts each modem's thread afresh, and the modem's lasting name lived in that thread. So did the fault that it was under.

**Fix.** Both are in an `Acquaintance` (`modems/driver`), which the node keeps for as long as that port is configured.

**Test.** The script. Nothing else was tried, and it costs nothing.
