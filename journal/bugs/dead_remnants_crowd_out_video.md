# Cancelled videos' pieces crowded out another link's

**Found by** a tester, which is a model.

**How it showed.** A photo that needed two calls of a scheduled link had not come after eight, as its gateway restarted between them.

**Cause.** Each link kept 16 MiB of pieces in memory, but the file had 16 MiB for all, filled in the links' order.

**Fix.** The file has all that each link keeps.

**Tests.** `one_links_remnants_leave_anothers_their_place_in_the_file` in `carriers/stream/tests/link/resuming.rs`, and the script of this name.

**Cost, and what is left.** The file may have 16 MiB for each link. It is still written only if the disk has 32 MiB to spare.
