# A CAP file that covered 150 nodes was refused

Found by the tester `handset`, a model. It came with the fix for partial cancellations, and 85cb530 passes.

**How it showed.** A county-wide polygon gave "this draft is too long to keep", and nobody was warned.

**Cause.** The app keeps what each file covers of the ground around each node, at about 500 bytes a node. It did so in a memo, under the limit that is meant for the page's drafts.

**Fix.** The engine's own record of a file has no such limit, and the page is no longer handed it. A node that is wholly covered takes a few bytes. That alone would not have done, as a long coast has hundreds of nodes at the outline's edge.

**Tests.** The script, and `an_outline_may_cover_a_thousand_gateways_or_run_beside_them_all` in the engine's `cap_incidents.rs`.
