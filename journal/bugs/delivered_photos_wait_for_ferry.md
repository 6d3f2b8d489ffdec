# Delivered photos waited for the ferry, and kept later ones out

**Found by** a tester, which is a model, on real processes.

**How it showed.** Three photos went round a closed window and were delivered. The border node still held them, refused the fourth, and listed a delivered emergency as stuck.

**Cause.** The fix for [ferry_border_hides_open_way](ferry_border_hides_open_way.md) keeps a copy for the window, and nothing released it.

**Fix.** The origin passes a release on to its county's nodes at windows across its borders.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.

**Cost.** One short word by IP to each such node, for each message to another county.

**In a county between.** No release crosses a border or the air, so the same happened there. A node whose store refuses anything now drops a file that [seems to have got round](gone_round_photo_misses_ferry.md). Its origin still repairs it. `mail_that_has_gone_round_leaves_its_room_at_a_window_in_a_county_between` failed without that.

A copy that is in nobody's way still waits there, and crosses the window once.
