# The largest text or file was refused for a group

**Found by** a tester, which is a model, on real processes.

**How it showed.** The app said that it was too long for a group.

**Cause.** The 13 bytes that name the group counted towards the limit of a body.

**Fix.** A packed text or file may be 13 bytes longer, at the app and at every node.

**Cost.** A gateway of 0.5.0 refuses such a message, and its sender is told.

**Tests.** `the_largest_file_can_go_to_a_group`.
