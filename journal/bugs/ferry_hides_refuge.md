# Mail for a lost county waited for its ferry, and not at its refuge

**Found by** a tester, which is a model, on real processes.

**How it showed.** A county with a daily border link was destroyed. A neighbour's emergency did not reach an evacuee at its refuge.

**Cause.** A link with a window keeps its route until it has missed a whole period, so the dead home stayed the keeper.

**Fix.** The node at the window sends a spare to the refuge, as well as [a copy round](ferry_border_hides_open_way.md), and [reads the notes](islander_abroad_waits_for_ferry.md) that wait there.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.

**What failed.** A spare for a refuge whose disk had failed was turned back to the home at once, and made another spare without end. The refuge must now be able to take it.

**Cost.** One more copy by IP.
