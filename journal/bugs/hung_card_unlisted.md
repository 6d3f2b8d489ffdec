# A disk that hung was never listed, and silenced the modem

**Found by** the testers `core` and `carriers`, both models. The second script is `hung_card_silences_modem`.

**How it showed.** With syncs that never returned, a gateway saved nothing and listed no problem. A radio relay passed 2 of 8 emergencies, and then fell silent.

**Cause.** Both waits had no way to fail. The store counted as failing only once a sync had returned an error, and the modem's frames waited for a record of duty.
A card that hangs also blocks plain writes, which ran on the node's loop, and blocks a start.

**Fix.** A sync that has taken 20 s, and 1 s more for each megabyte, makes the store failing until it ends, with all that follows from that. The folder is changed on a thread of its own
(`daemon/data/writer.rs`): a change that takes over 100 ms is taken on trust, and the next sync answers for it. A start waits 10 s for the folder, and then runs without it until it answers. The plan's copy and the socket for sticks get 2 s.
A record of duty that takes over 5 s counts as failed (`modems/driver/src/recorder.rs`).

**Tests.** `a_sync_that_hangs_counts_as_failing_until_it_ends` in the store, the tests in `writer.rs` and `recorder.rs`, both scripts, and `frozen_card`, which freezes a real file system.

**Rejected.** Failing a slow write outright would have a slow card rewrite the same photo for ever.

**Cost.** Each write is copied once, and passed to another thread.

Reads are [another bug](hung_read.md).
