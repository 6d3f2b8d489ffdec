# Four lesser faults of the operator's commands

**Found by** testers, which are models.

**How it showed.** `region export` and then `import` made a neighbour's node one of the county's own. `sign` said nothing when a file had lost its `lifetime_days`, and at the end of a file that key was only "unknown". `design` exited with 0 for a network that failed.

**Cause.** No command considered these cases.

**Fix.** The export leaves guests out. `sign` warns of a shorter lifetime, and the error for a key of the file's top says where it belongs. `design` exits with 1.

**Tests.** `an_exported_map_has_no_guest_that_an_import_would_take_for_a_site` and `a_lifetime_that_is_lost_or_misplaced_is_named` in `harbor`, and `a_link_that_the_storm_would_fill_is_played_and_fails_the_test` in `harbor-planner`, which checks the verdict that the exit code follows.

**Cost.** An exported map no longer shows the borders.
