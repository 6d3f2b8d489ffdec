# Two zones each read both texts

Found by `reports` and the tester `desk`, which are models.

**How it showed.** One file said "in effect" for the north and "has ended" for the south. Everyone read both.

**Cause.** All `info` blocks of a language were joined, and all their areas.

**Fix.** Each node gets the words of the blocks that cover it, and nodes with the same words share an alert (`engine/cap/parts.rs`).

**Test.** The script.

**Cost.** A file can take several of an app's 16 alerts in force. One that would pass that is refused whole.
