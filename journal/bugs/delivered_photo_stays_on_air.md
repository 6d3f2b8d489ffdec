# A delivered photo stayed on the air

**Found by** the tester `ledger`, a model.

**How it showed.** A photo started on the radio during a short cut, and was then delivered by IP. The radio went on sending it, and other files waited behind it.

**Cause.** The radio learnt that a ticket was void only when it made a batch.

**Fix.** It asks `Backlog::is_void` at each drive, and drops a batch that nobody wants. Urgent batches go on, as the node voids their tickets when it tries a second way too.

**Tests.** `a_file_that_its_node_no_longer_wants_sent_comes_off_the_air` in `carriers/radio/tests/radio/files.rs`, and the script of this name.

**Cost.** None known.
