# Two relays each waited for the other to take a video

**Found by** the tester `ledger`, a model. The fix for `absent_visitor_fills_home` made it. An earlier tester's lead, of two neighbours near 82% full that stood still for five minutes, is of the same kind.

**How it showed.** With everybody attached, two relays of 16 MiB each held a video for the other, and refused the other's for good.

**Cause.** Past 62% files pass one at a time, and a file kept that place after the store had emptied. Worse, each relay could give its last room to a second file for the other, and then neither had any.

**Fix.** The place counts only while the store is past 62%. And a file gets the last room only if no other waits for the same hop (`transit/crowding.rs`), so that room stays for files that come the other way.
One that has been refused for a minute no longer counts, or a file for somebody absent would close the hop to all.

**Tests.** The script, and `small_neighbours_never_wait_on_each_other_for_good` in `harbor-node`, which plays 60 seeds of files and texts both ways.

**A first version** took a file for stuck although its refusals dated from before a link had come back. That test showed both relays at 82% after two cuts, so the minute now begins again when a link comes up.

## Texts, and disks smaller than their quotas

That left the lead. With stores of 30 KiB a long text is over a quarter, and texts did to each other what these files did. We gave texts the same rule wherever the longest is over 7% of the quota. The first seed that stood still went from the 1st to the 18th, and we took the rule out again.

Another tester's lead was of two relays with real disks of 2 to 4 MB that stayed listed as failing for 2 minutes. We played that on real processes, with files both ways and a crash. In none of six runs was a relay still failing ten seconds after the load,
but in one each relay held a file for the other, and five messages waited for as long as we watched. A rule on shares of the quota can't prevent that: the disk may hold one file and not two.

**Fix.** Such a standoff is now ended, whatever made it (`transit/standoffs.rs`). When two nodes have refused each other's passing mail for 15 s, the one with the lower number hands what it has for the other to another neighbour, and takes no more of that until the other's mail has come in, or for 45 s.
The other does so after 70 s. Both waits double while that is in vain. Each step is a usual change of custody, so none can lose anything.

**Rejected.** Passing a bundle through memory, and acknowledging it once the next node has. Every merge and handover would have to know of records that will never be durable.

**Tests.** `neighbours_with_tiny_stores_never_wait_on_each_other_for_good`, which was expected to fail, and `node/core/tests/node/standoffs.rs`. That also requires that emergencies pass, and that no relay stays failing.

**Cost.** Mail crosses a link twice more for each time, and mail of its kind for that hop waits up to 45 s. A node needs another lasting link to back off by, so two with none, or that only radio joins, still rely on the reserves.
