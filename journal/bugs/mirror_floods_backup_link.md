# Copies that the fiber had carried filled its backup link

**Found by** a tester, which is a model.

**How it showed.** A satellite link of 64 kbit/s ran full while the fiber was up. After a cut, no photo crossed it in 1,000 s.

**Cause.** Each letter was queued on every link to the neighbour, in case one was silently cut. The copies were paced by the fiber's acknowledgements, so the slow link gathered 35 minutes of them.

**Fix.** What a sync repeats anyway goes only on the quickest link. Other news goes on the rest too, but only while they have under 2 s of it waiting. When the quickest link is lost, its ends compare their gossip again over another.

**Tests.** `copies_that_the_fiber_carried_do_not_fill_its_backup` in `lab/faults/tests/system/slow_links.rs`, and the script of this name.

**Cost, and what is left.** A copy that is sent into a silent cut waits for its repeat, some seconds later, where the backup link used to carry it at once.
