# With over 8,192 evacuees, some were not found, and gossip never widened again

**Found by** the model that narrowed gossip.

**How it showed.** A text took a minute on her own side of a cut, or hours once her home and its heirs were wiped. Gossip stayed narrow after every node had forgotten the keys that narrowed it.

**Cause.** A node asked only an heir and its own island, and a keeper asked nobody. Neighbours only ever lowered their breadth.

**Fix.** A question floods over IP if no heir is in reach, or if the keeper has never heard of her. A narrow breadth lapses after 40 minutes, unless a node that knows of over 2,048 moves renews it.

**Tests.** Three in `harbor-node`'s `exodus.rs`, which were expected to fail.

**What failed.** We passed over telling a keeper of all visitors again after each outage, as a flap would then cost megabytes.

**Cost.** About 15 bytes on each link for such a question, once in 30 s for a node and mailbox. A link that is backed up gets none. Older nodes count the new messages as malformed, and pass none on.

**What is left.** A first burst for an evacuee whom only the air reaches is still charged to no share. An answer comes after the burst has been admitted, and waiting for one would put a round trip before every text.
