# An update that drew only an epicentre cancelled a tsunami warning

**Found by** a tester, which is a model, on real processes.

**How it showed.** The warning's file drew only the epicentre, so the alerter issued it with `--everywhere`. She opened its update without that flag, and every resident was told of a cancellation. The same file with the flag then changed nothing.

**Cause.** An update replaces what it refers to even if it has no area here, and nothing asked whether the warning's outline had been overruled. A file that had only ended something also counted as issued, whatever the flag said later.

**Fix.** An update goes everywhere if it follows an alert for the whole region, and draws the same part as that one's file, or only points. A file that was issued for its outline can be opened again for the whole region.

**Tests.** `an_update_goes_everywhere_after_a_warning_that_did_if_it_draws_the_same_or_only_a_point` and `a_file_that_was_issued_for_its_outline_can_then_go_everywhere` in the engine's `tests/alerts/cap_intents.rs`, and the script.

**What failed.** Letting every update with the same outline go everywhere merged the words of its blocks, which the seeded incidents caught. Treating a point as no outline would have sent a spill's warning, or another county's, to the whole region.

**Cost.** None.
