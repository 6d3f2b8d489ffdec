# A text that was lost twice with no sign of a fault waited hours for its next copy

**Found by** a model, as the cost of sparing closed apps their probes.

**How it showed.** A radio-only home lost a text, and later its probe, each time while its channel was out for a minute. The next copy came two hours after the probe.

**Cause.** A start was known only by two hellos, which nobody repeats.

**Fix.** Each run of a node numbers its news afresh. News of a new run, with no hello before it, now counts as a start (`has_started_unheard`). Health reports bring some within minutes.

**Test.** `a_text_that_is_lost_twice_unnoticed_soon_comes_again` in `harbor-faults`, which waited 3,966 s without the fix.

**What is left.** A wiped node with no duty for news [says hello again](wiped_home_unheard_at_its_start.md). A loss that nothing shows, as when a record rots, looks like a closed app, and still waits for the probes. `known_issue_a_text_that_rots_twice_at_a_home_with_only_a_radio_soon_comes_again` shows that.

**Cost.** None on the air, but for the repairs that a heard hello would also have brought.
