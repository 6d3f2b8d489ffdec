# Only 13 of 40 emergencies crossed a read-only relay

**Found by** the tester `core`, a model.

**How it showed.** The first emergencies passed through the relay's memory, and the rest never left the gateway before it.

**Cause.** The relay could neither acknowledge nor refuse them, so they filled the link's window. The session then timed out, and the same 13 went first on the next. Answers go in order, so news of routes stalled too.

**Fix.** A link has a third answer: *passed*. The bundle is in the neighbour's memory and on its way, and the sender stays its custodian. A node gives it once its disk has failed for a second.
The sender tries again after as long as the bundle is old, up to 10 minutes, and at once if the neighbour recovers or restarts, or another way opens (`transit/passed.rs`).
By radio no answer blocks another, so only the rests are new there: they grow to 4 hours, where each stranded emergency took the air every 10 minutes. An import from a stick counts such bundles as not taken.

**Tests.** `any_number_of_emergencies_cross_a_failing_relay_and_are_seldom_sent_twice` in `node/core/tests/node/failing_disks.rs`, for a full, a read-only and a hung disk, and the script of this name.

**Rejected.** Answering "full" needs no new word. But a refused destination tries one bundle every 15 s, so each new emergency would wait for the turns of all that had passed already.

**Cost.** IP links have wire version 5.
