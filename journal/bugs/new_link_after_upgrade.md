# In an upgraded region, a node that was off never heard of its new link

Found by the tester `steward`, a model.

**How it showed.** As [new_link_misses_node_that_was_off](new_link_misses_node_that_was_off.md), with a `node.toml` of 0.3.0.

**Cause.** That fix took a file without `for_plan` for one that may be for another network, and no release has written that key.

**Fix.** Such a file counts as the plan's if it listens on the plan's port and dials only the plan's addresses. The lab's files do neither.

**Test.** The script.
