# An epicentre on land cancels the warning elsewhere

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** A warning with only an epicentre went to the whole region. Its update moved the point to within 2 km of a node, and all others were told of a cancellation.

**Cause.** An update follows its warning everywhere only if its points are near no node. The first rule took in all points, and [merged opposite orders](cap_points_merge_opposite_orders.md).

**What is left to try.** Let an alert say that its file's outline was overruled, and go by that alone.

**Test.** The script of this name, which is expected to fail.
