# One refusal blocked a link through Hardy

**Found by** a tester, which is a model.

**How it showed.** The far gateway lost power under a photo. Hardy then offered its last piece 3,540 times, and nothing else crossed, not even emergencies.

**Cause.** The receiver sent the relay an `XFER_REFUSE` that was meant for the far end. On "Retransmit" Hardy sends the bundle again, and on any other reason it ends the session and keeps the bundle for the next. The project's mock ignored refusals.

**Fix.** A relay gets `XFER_ACK` for everything, forgeries included. The sealed confirmation tells the far end of a refusal, as it already did. The mock now takes a refusal as Hardy does.

**Tests.** `the_relay_is_never_sent_a_refusal_that_is_meant_for_the_neighbour` in `carriers/stream/tests/link/foreign.rs`, and the script of this name. Two tests there expected a refusal of a forged or outdated bundle. They now expect an acknowledgement, and still that nothing arrives.
