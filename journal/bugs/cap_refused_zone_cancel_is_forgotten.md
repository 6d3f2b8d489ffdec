# An update sounded after its all-clear had been refused

**Found by** a tester, which is a model, on real processes.

**How it showed.** A warning for two zones was updated for one, and cancelled there. The Cancel was opened before the update, and refused for leaving out the other zone. The update then sounded.

**Cause.** That refusal kept no record of the file.

**Fix.** It is kept like any other file that changes nothing, since [zones became a rule of the incident](../zones-in-incidents.md).

**Test.** The script of this name, which failed without the fix.

**Cost.** None.
