# After a restart, a dead tuning fell back to one that nobody used

Found by the tester `operator`, a model.

**How it showed.** A channel was retuned, and a second retuning was dead. A radio node that restarted during that trial went between the dead tuning and the installed one, and never heard the mending plan.

**Cause.** The last tuning that worked lived only in memory.

**Fix.** The daemon keeps each channel as it last answered in `spare/worked`, and a start puts any other tuning on trial against that. So a plan that is copied in while the node is off gets a trial too.
Channels are matched by name before place, as a renumbering could make one fall back to another's tuning.

**Tests.** `a_node_that_restarts_on_a_dead_tuning_falls_back_to_the_last_that_worked`, and the script.
