# A caller was shown 2.2 km from where she was

Found by the tester `calls`, a model.

**How it showed.** After the first node's coordinates were corrected, a call from an app with the old plan was off by as much.

**Cause.** A position is given on the plan's grid, whose origin was the first node.

**Fix.** `sign` keeps the origin of the plan before, and places the nodes on that grid. For plans that differ all the same, an app remembers the origin at the press, and converts when it seals.

**Test.** `a_position_stays_where_it_is_on_earth_when_the_grid_moves` in `crates/resident/engine/tests/calls/plans.rs`. `the_grid_stays_where_it_is_when_the_first_node_is_corrected` in `crates/operator/setup/tests/operator.rs`.

**Cost.** An origin that moves over 100 km does move the grid, so a call that is on its way at that moment has a wrong position.
