# A full gateway that restarted never expired its mail

**Found by** the testers `core` and `record`, both models.

**How it showed.** A gateway was full of texts for someone who never came back, and restarted every 48 hours. After six days it was as full, and refused all texts.

**Cause.** The store's clock resumed from the newest bundle. A full store takes none, so every restart put the clock back to the moment at which it had filled.

**Fix.** While a store holds bundles it writes its clock's reading: 10 s after a start, and then after as long again as it has run, up to every 10 minutes. A life of over 10 s counts for at least half
of its length. The reading may use the room that is kept for removals, so a store that emergencies have filled takes it too.

**Tests.** `mail_expires_however_often_a_quiet_node_restarts` in `node/core/tests/node/clock.rs`, and `a_full_store_takes_jottings_for_ever` in `node/store/tests/store/space.rs`.

**Cost.** A quiet node that holds mail syncs one page every 10 minutes. One that holds none still writes nothing.
