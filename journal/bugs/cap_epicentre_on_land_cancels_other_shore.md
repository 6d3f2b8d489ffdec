# An epicentre on land cancels the warning elsewhere

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A warning with only an epicentre went to the whole region. Its update moved the point to within 2 km of a node, and all others were told of a cancellation.

**Cause.** An update follows its warning everywhere only if its points are near no node. The first rule took in all points, and [merged opposite orders](cap_points_merge_opposite_orders.md).

**Fix.** A dossier says whether its file's outline was overruled, and later versions keep that. An update of such an alert goes everywhere if it draws only points, wherever those lie.

**Tests.** `an_epicentre_that_moves_to_a_gateway_cancels_nothing_elsewhere` in the engine's `tests/alerts/cap_intents.rs`, which failed without the fix, and the script.

**Why not by that alone.** An office may split an overruled warning into orders for two shores, and both would then go to both. So an update that draws a new outline still goes by it.

**Cost.** One byte in a dossier. A colleague who has not had the warning needs `--everywhere` for the update.
