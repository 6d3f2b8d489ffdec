# Texts that had been read showed as on their way after both ends restored

**Found by** a tester, which is a model, in the last check of a record against the promises. 0.5.0 has it too.

**How it shows.** Both residents restore a backup, and a new text comes before the lost phone's last one. Nine texts that the reader's earlier device had shown are then pending.

**Cause,** which was only read. The new text ends the time in which `engine/src/store/events.rs` calls that sender's gaps elsewhere, and the older life's gap opens after it.

**Fix.** A gap is elsewhere if the message that shows it was written before the restore, whatever has come meanwhile. That goes by the message's age, which errs low, so with wrong clocks and an outage the gap is still pending until its expiry.

**Test.** The script of this name.
