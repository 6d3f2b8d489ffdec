# Word of no way on missed the radios, and outlived a renewed treaty

**Found by** the model that made [the first fix](sender_not_told_of_impasse.md), as what that had left.

**How it showed.** A sender whom no IP path joined to her county's border was told that mail would arrive. One who had been told of no path read that for five hours after the treaty was renewed.

**Cause.** Only gossip spread the word, and only a receipt or its term ended it.

**Fix.** The node at the border also sends it, as a note, to each gateway that IP doesn't reach. A node takes its word back once it has a way again. One that has restarted has forgotten what it said, so it speaks of each treaty that its plan shows as renewed.

**Test.** `she_is_told_so_where_gossip_does_not_reach_and_again_once_the_treaty_is_renewed` in `harbor-node`, which failed without the fix. A ferry stands in for the radio there.

**What was rejected.** A short term that mail renews: it would repeat the word on the air every few minutes.

**Cost.** A note of a few bytes to each such gateway every two hours, while mail is handed back. One to each neighbour when a border node with a renewed treaty starts. Older nodes drop the note that ends the word, and count it.
