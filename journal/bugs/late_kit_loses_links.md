# A node whose new files were a plan behind forgot its links

Found by the tester `tools`, a model.

**How it showed.** A kit was installed after one more plan had been published. The node ran its own copy of that plan, but dialled no link that it knew only from a plan, then or later.

**Cause.** Addresses were taken from a plan only by comparing it with the installed one, and an older or damaged one counted as none.

**Fix.** [The configuration's own plan](renamed_link.md) is looked for among all that the node has. Without it, every address of the running plan is dialled.

**Tests.** `files_that_are_a_plan_behind_lose_no_link_of_the_plan_that_runs`, and the script.
