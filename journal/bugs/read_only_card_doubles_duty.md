# A stale record of duty was believed

**Found by** the tester `carriers`, a model.

**How it showed.** A card went read-only while its node had a backlog for the radio. After a restart made it writable again, the modem passed its legal limit.

**Cause.** After a failed write the node removed its record and went on from memory. On a read-only card the removal fails too, so the next start believed a record that lacked all that had been sent since.

**Fix.** While an older record can be neither replaced nor removed, the modem spends at most 5% of the allowance in a window. That fits in the tenth that is always kept back, whatever the next start believes.
The carrier is told of the lower allowance, so emergencies get it. The node tries again every 10 s, and has its whole allowance back once a record is written.

**Tests.** `a_record_that_could_not_be_replaced_does_not_take_the_next_life_past_the_law` in `modems/modem/tests/gate.rs`, and the script of this name.

**Rejected.** Doubting every record that a crash left would cut each crashed node to 5% for an hour.

**Cost.** A node on a read-only card has 18 s of air an hour at a duty of 10%, for as long as the fault lasts. It carries only emergencies then.

**Left.** A removal that the kernel accepts and the card never stores was [mended later](removal_never_stored.md).
