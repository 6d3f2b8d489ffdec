# On a full disk, another program can take the node's reserve

Found by the tester `again`, a model, in [the fix of ageing on a full disk](full_disk_stops_ageing.md).

**How it showed.** Beside a program that retried its writes every millisecond, a node with 0.4 MB live in 8 MB stopped saving for good.

**Cause.** Each reading of the store's clock freed the whole reserve for as long as its sync took, and so did each step of a rescue. With no reserve, a file that ends in a live record could never be freed.

**Fix.** A step draws only what it needs, and a reading never takes the reserve under half. That alone only narrows the race, since any freed block can be taken. So a step that finds no room now punches holes
in the waste of its file, which needs none.

**Rejected.** Renaming a preallocated reserve to be the new file. That has no race, but nothing can give the room back to the reserve without one.

**Tests.** The script of this name, and in `node/store/tests/store/failing.rs` `jotting_beside_a_program_that_takes_all_room_leaves_enough_of_the_reserve` and `a_full_disk_recovers_with_no_reserve_and_a_crash_meanwhile_loses_nothing`.

**Cost.** A hole that outlasts a restart is counted as damage, though it held nothing. Beside such a program the readings may stop, so that ages err low after a restart. FAT has no holes, and depends on the reserve.
