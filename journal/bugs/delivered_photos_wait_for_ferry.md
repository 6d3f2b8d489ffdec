# Delivered photos waited for the ferry, and kept later ones out

**Found by** a tester, which is a model, on real processes.

**How it showed.** Three photos went round a closed window and were delivered. The border node still held them, refused the fourth, and listed a delivered emergency as stuck.

**Cause.** The fix for [ferry_border_hides_open_way](ferry_border_hides_open_way.md) keeps a copy for the window, and nothing released it.

**Fix.** The origin passes a release on to its county's nodes at windows across its borders.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.

**Cost.** One short word by IP to each such node, for each message to another county.

**What is left.** No release crosses a border or the air. So such a copy still waits for the window in a county between, or where IP does not reach the origin.
