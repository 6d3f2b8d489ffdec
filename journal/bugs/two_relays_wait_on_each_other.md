# Two relays each waited for the other to take a video

**Found by** the tester `ledger`, a model. The fix for `absent_visitor_fills_home` made it. An earlier tester's lead, of two neighbours near 82% full that stood still for five minutes, is of the same kind.

**How it showed.** With everybody attached, two relays of 16 MiB each held a video for the other, and refused the other's for good.

**Cause.** Past 62% files pass one at a time, and a file kept that place after the store had emptied. Worse, each relay could give its last room to a second file for the other, and then neither had any.

**Fix.** The place counts only while the store is past 62%. And a file gets the last room only if no other waits for the same hop (`transit/crowding.rs`), so that room stays for files that come the other way.
One that has been refused for a minute no longer counts, or a file for somebody absent would close the hop to all.

**Tests.** The script, and `small_neighbours_never_wait_on_each_other_for_good` in `harbor-node`, which plays 60 seeds of files and texts both ways.

**A first version** took a file for stuck although its refusals dated from before a link had come back. That test showed both relays at 82% after two cuts, so the minute now begins again when a link comes up.

**What is still open** is the lead. With stores of 30 KiB a long text is over a quarter, and texts do to each other what these files did. `known_issue_neighbours_with_tiny_stores_never_wait_on_each_other_for_good` shows it.
We gave texts the same rule wherever the longest is over 7% of the quota. The first seed that stood still went from the 1st to the 18th, with the relays at 75% and 71%. We did not trace that one, and took the rule out again.
Files can in principle do the same, if each relay has had one refused for a minute with all its links up, and both then take a second at once. No seed shows that.
