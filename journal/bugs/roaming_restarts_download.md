# A download of over ten minutes never ended where two gateways were cut off

**Found by** the tester `ledger`, a model.

**How it showed.** Ben's gateway and another in his reach were both cut off. A video needed 11 minutes on his Wi-Fi. Every 10.5 minutes his app looked at the other gateway, came back, and began again.

**Cause.** A gateway that was no better was forgotten after 10 minutes, or 30 during an upload. A download didn't count, and it does not outlast its link.

**Fix.** A download counts like an upload. Nor is one given up merely to go home.

**Tests.** `a_download_of_twenty_minutes_ends_where_two_gateways_are_cut_off` in `resident/engine/src/link/lines/tests.rs`. The tester's script takes over ten minutes, so it is not among the checks.

**Rejected.** Never looking during a transfer. The other gateway may have joined the region again, and a call for help must find that out.

**What that left.** A model that read the fix found that a call for help then waited up to 30 minutes for that look. And a transfer of over 30 minutes, as of 8 MB below 36 kbit/s, still started again for ever.
The two wanted opposite things of one timer, so the link now knows whether an emergency has no answer. If so, the app looks after 30 s, and again each time that the emergency has grown a third older. A dispatcher's replies don't count, as they often wait for a phone that is off. Otherwise the wait doubles
with each look that ends a transfer.

**More tests.** `so_does_one_of_forty_minutes` beside the first, `an_emergency_that_waits_brings_looks_at_a_gateway_that_was_no_better_even_during_a_download` in the dialler's tests, and `the_link_is_told_how_long_a_call_has_had_no_answer` in the engine's.

**Cost.** An emergency with no answer makes the app move up to 20 times in its first hour, and each move ends a transfer. During a long transfer, texts and mail from elsewhere wait longer for a look, by up to the time that it has already taken.
