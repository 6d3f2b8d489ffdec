# A hung TNC was named for one second in thirty

**Found by** a tester, which is a model, on real processes.

**How it showed.** An ACKMODE TNC hung with its port open. The status had no problem at 73 of 75 looks.

**Cause.** Opening the port cleared every fault but deafness, though it disproves none of sending either.

**Fix.** A fault of sending stands until the device itself shows that a frame has left, on every kind of modem (`Driver::has_sent`). The rule for deafness has moved from the daemon to the same place, `modems/driver/src/acquaintance.rs`.

**Test.** The script.

**What was passed over.** Taking `Left` as the proof, as an RNode's is only an estimate.

**Cost.** A modem that is well again stays named until its hello has left, which takes seconds unless its duty is spent.

**Later.** Another tester corrected a plain TNC that had been planned as `kiss-ackmode`, and the fault stayed, as plain KISS shows no frame to have left. A change of kind now ends what stood. The script `plain_tnc_stays_hung` shows it.
