# A gateway that is under a minute fast leaves a forgotten text below a newer one

Found by the tester `siren`, a model. [The fix for a slow phone](slow_phone_text_above_old.md) made it.

**How it showed.** A text lay at a gateway that was 50 s fast while that was off. Ten seconds after it was written, its sender restored a backup and wrote again. The older text ended as the last line.

**Cause.** A sender dates by the later of its clock and its gateway's, so a right one takes on a fast gateway's error.

**Fix.** None, and **it is open**. With two clocks that differ by under a minute, nothing shows which is right. To date by the device alone was tried: it is the earlier bug, in which new texts stand above old ones with no outage of that length. We kept the rarer.

**Test.** The script, which is expected to fail.

**Since closed,** by a fix or a proof. See [conversation-log](../conversation-log.md).
