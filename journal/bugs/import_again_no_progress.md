# "Import it again later" made no progress

Found by the tester `operator`, a model. `stick_from_new_node` was found with it.

**How it showed.** Four photos did not fit a small node. Ben collected his mail between imports, and never got past the first. And a new node's mail was called revoked by the import that brought its plan.

**Cause.** A node remembers nothing of a bundle that has left, so each import filled the store with the same ones. A plan that has come is run only 15 s or 5 minutes later, and files were checked against the one that ran.

**Fix.** The node notes which bundles of each file are left, in `spare/imports`, and takes only those until one import leaves nothing out. It then forgets the stick. Files are checked against the newest plan that the node would take up, which also refuses at once the mail of a node that the same stick revokes.

**What was passed over.** A mark on the stick fails on one that is read-only, and would keep mail from a node that has since lost its disk. A note of whole files makes no progress on a file of many texts.

**Test.** The first test of `stick` in `harbor-daemon`, `sticks::mail_from_a_new_node_comes_in_with_the_plan_that_adds_it` in `harbor-stack`, and both scripts.

**Cost.** A new file in the data folder. Losing it only brings duplicates.
