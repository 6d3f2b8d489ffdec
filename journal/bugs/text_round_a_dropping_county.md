# A text took over two hours round a county that passed nothing on

**Found by** a tester, which is a model, on real processes.

**How it showed.** It had not come after 45 minutes, while an emergency took 328 s.

**Cause.** Only the second repair left a county out, and a text's is two hours after its first.

**Fix.** A text's first repair goes the usual way, and then round one county between.

**Tests.** `a_text_soon_goes_round_a_county_that_passes_nothing_on` in `harbor-faults`, which was expected to fail before.

**Cost.** One more copy of each text that crosses a county between and has no receipt after five minutes. It takes no air while its own county has a backlog.

**What is left.** With several counties between, the lot may fall on a sound one, and the text then waits for later repairs.
