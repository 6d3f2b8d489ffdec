# Replies that waited through an upgrade were shuffled

Found by a tester, which is a model.

**How it showed.** After the fix of [upgrade_drops_waiting_replies](upgrade_drops_waiting_replies.md), a colleague read the first of five replies last.

**Cause.** Each was ranked by its arrival, and a restarted gateway hands letters over in any order.

**Fix.** Retold replies go by their dates, and the earliest date of each stands.

**Test.** The tester's script, which needs the program of 0.4.0.

**Left.** Letters of the same second keep the order of their arrival until their author's app runs.
