# A cancelled reply left a gap

Found by the tester `desks`, a model.

**How it showed.** With no gateway in reach, a dispatcher wrote two replies and cancelled the first. The caller got the second below a pending line.

**Cause.** The second was sealed with the first in its list of unconfirmed replies.

**Fix.** Cancelling a reply that later ones list sends the caller `Unsaid`, which gives its place up. Sealing the later ones anew would not help once a node has them. A cancelled reply that arrives anyway is shown.

**Test.** `a_cancelled_reply_leaves_no_gap` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** One short emergency and its acknowledgement for each such reply.
