# Texts that had been read showed as on their way after both ends restored

**Found by** a tester, which is a model, in the last check of a record against the promises. 0.5.0 has it too. **It is open.**

**How it shows.** Both residents restore a backup, and a new text comes before the lost phone's last one. Nine texts that the reader's earlier device had shown are then pending.

**Cause,** which was only read. The new text ends the time in which `engine/src/store/events.rs` calls that sender's gaps elsewhere, and the older life's gap opens after it.

**What is left to try.** Keep calling a gap elsewhere if the message that opens it is of an earlier life. No fix has been tried.

**Test.** The script of this name, which is expected to fail.
