# Texts waited for hours after a relay was wiped and soon back, or restarted and then died

**Found by** a model, as what an earlier fix had left.

**How it showed.** Up to a whole backlog of later texts passed them.

**Cause.** Only a silence of a minute sent shadows on. A relay that restarted forgot who had brought its texts, so its manifests ruled them out.

**Fix.** A relay lists all that its disk has kept, 20 and 40 s after its start. A neighbour who hears of a start and then no manifest sends its shadows on, if any had been listed.

**Tests.** `the_hop_before_sends_on_what_a_relay_held_that_is_wiped_and_soon_back` in `harbor-faults`, and the test after it.

**What failed.** Sending on whatever the first manifest lacked sent 18 needless texts after a plain restart. So did a manifest at the very start, as it was heard before the hello.

**Cost.** Two short frames on each port of a relay that starts with texts.

**Later.** A relay that was rolled back to a disk with other texts looked like one that had passed its texts on. A manifest's salt was a counter, and is now the store's clock in steps of 8 s, which costs no byte. That clock is written with each bundle, so after a plain restart it resumes from the last handover or later.
A neighbour that finds it earlier believes no manifest until it has sent its shadows on. `the_hop_before_sends_on_what_a_relay_lost_by_a_rollback` shows it.

The salt wraps after 34 minutes and is coarse. So texts still wait for their origin's repair if the disk is from the last 20 s before them, or its age falls that near a whole turn. A relay of 0.5.0 that restarts is taken to be rolled back, and is sent its texts again.
