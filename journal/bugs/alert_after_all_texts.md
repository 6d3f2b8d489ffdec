# An alert crossed after all ordinary texts

**Found by** a tester, which is a model.

**How it showed.** Behind 600 texts on 9,600 bit/s an alert took 92 s, and an emergency of the same second 3 s.

**Cause.** The texts' copies for the mirror kept the queue of news from running empty, and [alerts waited for that](alert_never_crosses_idle_link.md).

**Fix.** The same.

**Tests.** `an_alert_passes_a_burst_of_texts_and_their_copies` in `lab/faults/tests/system/slow_links.rs`.
