# The status port had no limit and no timeout

**Found** as a lead by a tester, a model.

**How it showed.** 5,000 half-sent requests took a node to 141 MiB, and held as many descriptors.

**Cause.** The port was served with the library's defaults.

**Fix.** It has 64 connections, of which the oldest makes way. A request's head has 30 s and 32 KiB.

**Test.** `half_sent_requests_make_way_for_whole_ones` in `node/daemon/tests/node/status.rs`.
