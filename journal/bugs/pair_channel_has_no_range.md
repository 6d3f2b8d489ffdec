# `design` passed a radio hop of 118 km

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two sites 118 km apart named one channel. With `--range-km 6`, the design said "It carries the storm".

**Cause.** The import took the range off any named channel of two sites, as a path that somebody had in mind.

**Fix.** Such a channel keeps its range unless its sites' heights or stated ranges span it, by the planner's own rule, which is now `Premises::advantage`.

**Tests.** `a_channel_of_two_sites_keeps_its_range` in `harbor-setup`, and the script. An older test had such a hop of 11 km, and its sheet now states that range.

**Cost.** A real long hop needs its `range` or heights in the sheet.
