# Two neighbours' own videos keep each other from passing

**Found by** the tester `recheck`, a model. It is still open, and 85cb530 has it too.

**How it shows.** Four empty gateways of 16 MiB stand in a line. A resident of each middle one sends a video of 8 MB past the other, at the same time. Both are saved, neither arrives, and no node lists a problem.

**Cause.** Each node's own video takes 48% of its store, so the other's has no room to pass. A node keeps its resident's message until the receipt, so the backing off of [two_relays_wait_on_each_other](two_relays_wait_on_each_other.md) passes over it.

**Tried.** We let a resident's own message back off too (`Standoffs::way_back`), and played the same line in simulated time, with stores of 4 MiB and files of 2 MB. In 30 minutes the two nodes backed off six and three times, and neither file arrived.
Each still kept its own for repair, and now the two outer nodes held one as well. We took it out again.

**Not built.** One node could drop its own copy once it has backed off. A saved message would then be lost with the one neighbour that has it, which is worse than a wait.
A file could pass through memory and be acknowledged once the next node has it. That loses nothing and should cure this, but every merge and handover would have to know of records that will never be durable.

**Meanwhile.** Both files stay saved. A larger `storage_mib` at either node gives the room that is lacking, and needs no restart.

**Test.** The script, which is expected to fail.
