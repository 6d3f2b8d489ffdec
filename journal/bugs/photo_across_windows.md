# A photo that needed two calls never outlasted a restart

**Found** earlier, by a model. The manual named it as a limit.

**How it showed.** A photo needed two calls of a satellite link, and the far node was off between them. It never arrived.

**Cause.** The pieces that had come were only in memory.

**Fix.** The node writes them to `spare/remnants` when a session ends, and four times in each call, as it may lose its power with the call. The file promises nothing: custody still
passes only with the whole bundle, which must match its hash, so a damaged file costs one more try.

**Tests.** `a_receiver_that_restarts_goes_on_from_its_file_and_is_not_misled_by_a_damaged_one` in `carriers/stream/tests/link/resuming.rs`, and the script of this name.

**Rejected.** Records in the store would take room from mail that the node has promised to keep.

**Cost.** A new file of up to 16 MiB outside the quota, written whole each time. It is left out where the disk has under 32 MiB to spare.

**Left.** Parts that came by radio are still lost at a restart.
