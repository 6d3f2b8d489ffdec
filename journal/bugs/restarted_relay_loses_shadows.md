# Texts waited for hours after a relay was wiped and soon back, or restarted and then died

**Found by** a model, as what an earlier fix had left.

**How it showed.** Up to a whole backlog of later texts passed them.

**Cause.** Only a silence of a minute sent shadows on. A relay that restarted forgot who had brought its texts, so its manifests ruled them out.

**Fix.** A relay lists all that its disk has kept, 20 and 40 s after its start. A neighbour who hears of a start and then no manifest sends its shadows on, if any had been listed.

**Tests.** `the_hop_before_sends_on_what_a_relay_held_that_is_wiped_and_soon_back` in `harbor-faults`, and the test after it.

**What failed.** Sending on whatever the first manifest lacked sent 18 needless texts after a plain restart. So did a manifest at the very start, as it was heard before the hello.

**Cost.** Two short frames on each port of a relay that starts with texts.

**What is left.** A relay that is rolled back to a disk with other texts looks like one that has passed its texts on. Those wait for their origin's repair. `known_issue_the_hop_before_sends_on_what_a_relay_lost_by_a_rollback` shows it.
The first attempt above would cure it, at those 18 texts for each plain restart. A manifest that carried its store's clock would tell the two apart, but that changes the protocol and has not been built.
