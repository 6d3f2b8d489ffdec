# Videos made the second folder drop an emergency's copy

**Found by** a tester, which is a model, in a fix that had not been released.

**How it showed.** On a disk of 80 MiB, four videos and their copies left under 32 MiB free. The folder emptied itself, and a wiped data folder lost an emergency.

**Cause.** Once [the folder knew what was free](second_folder_takes_last_room.md), any shortage made every copy give way.

**Fix.** Only as much goes as is short, the largest files first and emergencies last. A file is taken only if all of it leaves the 32 MiB.

**Test.** `a_second_folder_gives_up_files_first_and_only_as_much_as_it_must` in `crates/node/core/tests/node/mirrors/second_copies.rs`, and the script of this name.
