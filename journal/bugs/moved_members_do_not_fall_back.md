# Radios that a split moved to a dead frequency did not fall back

**Found by** a model, [reading the planner](../checks/planner.md).

**How it showed.** They never got the plan that mended their tuning.

**Cause.** A part that is split off is a new channel, with no earlier tuning to try.

**Fix.** Its earlier tuning is that of the whole, under the name of the part. So no two channels have one name.

**Tests.** `radios_that_a_split_moves_to_a_dead_tuning_fall_back` in `harbor-stack`, whose air now joins all members of a channel.

**Cost.** A part that has fallen back shares its frequency with the rest, and takes no turns with it.
