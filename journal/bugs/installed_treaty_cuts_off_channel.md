# A treaty that shared a channel cut off the county's own radio nodes

**Found by** a tester, which is a model, on real processes.

**How it showed.** A gateway was restarted on a plan that let a neighbour onto its channel. A radio node that lacked that plan never got it, and its emergencies never arrived.

**Cause.** Sharing changes the key of a channel's frames, so the two nodes heard each other only as hearsay. A node answered hearsay with its plan only if `sign` had marked a renumbering, and it marks none for sharing.

**Fix.** A node now sends its plan to whoever shows an older one in hearsay, unless that is a revoked node of its own county. That needs no mark, so it also serves plans that 0.5.0 signed.

**Tests.** `a_node_that_was_off_while_a_treaty_shared_its_channel_gets_the_plan` in `harbor-stack`, with 1 to 300 guests, and the script.

**What failed.** Marking the plan in `sign` was the smaller change. We did not make it, as each later kind of change would need its own mark.

**Cost.** A holder of the gossip key can have a channel send a plan every 30 s, as they could already under another member's number.
