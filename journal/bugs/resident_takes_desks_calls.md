# Any resident could swallow a desk's calls

Found by the tester `review`, a model.

**How it showed.** A resident made a key with an absent dispatcher's hint, and said "taken" to all that came. A staffed desk never got the call.

**Cause.** A node took any app that claimed the desk's mailbox for the dispatcher, and let the call go on its word.

**Fix.** The plan has each dispatcher's whole key. Only that key counts as present, and only its answer takes a call off a node. For a desk that the node's plan lacks, any claimant still counts.

**Test.** `a_resident_with_a_desks_hint_takes_none_of_its_calls` in `crates/node/core/tests/node/calls.rs`.
