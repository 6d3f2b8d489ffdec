# The second folder took a small disk's last room

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** On a disk of 6 MiB the folder took half, and an emergency was not saved.

**Cause.** The folder's disk never said how much was free.

**Fix.** It says so now. That opened a path on which the folder dropped copies unasked, so it now first has the node read its own record again, as a mirror does.

**Test.** The scripts of this name and `second_folder_drops_last_copy`, and `a_second_folder_that_is_short_of_room_gives_up_only_what_the_node_can_read` in `crates/node/core/tests/node/mirrors/second_copies.rs`.
