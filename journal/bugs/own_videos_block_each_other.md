# Two neighbours' own videos keep each other from passing

**Found by** the tester `recheck`, a model. 85cb530 has it too.

**How it shows.** Four empty gateways of 16 MiB stand in a line. A resident of each middle one sends a video of 8 MB past the other, at the same time. Both are saved, neither arrives, and no node lists a problem.

**Cause.** Each node's own video takes 48% of its store, so the other's has no room to pass. A node keeps its resident's message until the receipt, so the backing off of [two_relays_wait_on_each_other](two_relays_wait_on_each_other.md) passes over it.

**Tried.** We let a resident's own message back off too (`Standoffs::way_back`), and played the same line in simulated time, with stores of 4 MiB and files of 2 MB. In 30 minutes the two nodes backed off six and three times, and neither file arrived.
Each still kept its own for repair, and now the two outer nodes held one as well. We took it out again.

**Not built.** One node could drop its own copy once it has backed off. A saved message would then be lost with the one neighbour that has it, which is worse than a wait.

**Fix.** A file that has been refused for 30 s, and could go on, passes through memory (`custody/unstored.rs`). We had meant to acknowledge it once the next node had it, for which every merge and handover would have had to know of records that are never durable. It needs no acknowledgement: its bringer is refused as before, and the receipt ends its tries. No search for a held copy finds such a record, so it stands for nothing.

The same cures a mirror that has no room to hold a lost gateway's video twice, and a large file for the radio of a nearly full store.

**Cost.** One file's memory. A bringer that no receipt reaches has its file passed again at doubling times. At first files from another county did not pass so, as they would have escaped their share of the border. Each pass is now charged to it, and gives way to a file of our own.

**Tests.** `two_neighbours_own_videos_pass_each_other`, `a_neighbours_file_passes_a_store_that_has_no_room_for_it`, `the_only_mirror_sends_on_a_video_that_takes_half_of_its_store`, `a_large_file_passes_to_the_radio_of_a_store_that_has_no_room_for_texts`, and the script of this name.
