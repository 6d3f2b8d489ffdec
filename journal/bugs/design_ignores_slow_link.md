# `design` passed a link that was far too slow

**Found by** a tester, which is a model, on real processes.

**How it showed.** With 9,600 bit/s between two towns, the design said "It carries the storm". In its own drill, the texts' p99 was 77 minutes.

**Cause.** The planner left out all mail within an island, whatever the rate of its links.

**Fix.** `Storm::quick_parts` finds the links that the storm's texts would keep busy for over five minutes. Mail that needs those is played and judged like mail by radio.

**Tests.** `a_link_that_the_storm_would_fill_is_played_and_fails_the_test` in `harbor-planner`, and the script.

**What failed.** We ruled out playing all mail on links. Most of it arrives at once, and would hide the radios' waits in the percentiles.

**Cost.** A region with such a link takes longer to design.
