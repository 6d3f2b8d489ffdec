# A call stayed with a device that had died

Known before the testing began, and listed as a limit by the models that wrote the product.

**How it showed.** The only dispatcher's device died after showing a call, and no other desk got it.

**Cause.** The caller's app and node let go of a call at its first answer.

**Fix.** The caller's app sends an untaken call again after 2 minutes, and then at doubling times, to the desk that answered last. A desk that is running only answers, and gives it a new minute. Nodes take it past one that is dark. It stops once every desk has answered.

**Test.** `its_caller_passes_it_on_when_the_only_dispatcher_dies_whether_or_not_they_had_seen_it` in `crates/resident/engine/tests/calls/shifts.rs`.

**What was ruled out.** Leaving the call with the caller's node until it is taken would cover a closed app. But a node can't read marks, so it would repeat for three days each call whose caller had closed the app at "Shown".

**What failed.** The first version repeated the call at least hourly, to its first desk, and each unattended desk passed each repeat on. On radios with 1% duty that fed itself: fault seed 31000321 had 145 KB of dispatchers' letters where 85cb530 has 2 KB, and a text's receipt never came. With doubling times at callers and desks, and urgent acknowledgements, it has 28 KB and settles in 12 h, against 4.6 h. `calls_that_nobody_takes_leave_air_for_receipts` in `crates/lab/faults/tests/system/calls.rs` plays it.

**Cost.** A desk that dies with a call which it has left untaken for an hour may be found out only an hour later. A call and an answer for each repeat, behind first calls on the air.

**Later,** [the desk's gateway](colleagues_stop_together.md) came to cover a caller whose app is closed.
