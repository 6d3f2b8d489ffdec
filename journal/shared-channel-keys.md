# Keys on a channel that counties share

**The problem.** Every member of a shared channel must read every frame to take turns, and counties have no secret in common. So the key of the frames' check was public there, and anyone with a modem could forge a reservation or a word that a node was out of duty. A test with such a stranger had all of its forgeries believed.

| option | why, or why not |
| --- | --- |
| A key in the treaty | Plans are public, so it would have to be wrapped for each county under a new public key of that county. A county that asks to join would need a third exchange of plans before it could use the channel, and treaties that stand would stay open to strangers until both operators had signed again. Weighed, and not built |
| The owner's key, handed to guests on the air | A guest that restarts while the owner's nodes are dark could not even talk to its own county. Not built |
| One key for each county, handed over on the air | Built. Any two members already have a key of their own, from the guests' public keys. It needs no change to plans and no step by an operator |

**What it costs.** A modem that starts sends one frame of 25 bytes to each other county that it hears, and gets one back. If that county is dark it asks at gaps that grow to an hour. A neighbour that misses three polls is sent one too, as it may have restarted during a fade. A frame is tried under each key that the modem knows.

A brief frame's check has 14 or 16 bits and also carries the addressee, so under a wrong key it names some member about once in 400 tries on a channel of 40. A request or a grant must therefore come from a member of the key's own county, and among other readings one for this modem wins.

**What is left.** A county whose treaty has ended keeps the key, as a thief keeps a region's gossip key. It can forge reservations on that channel until the channel is renamed, and no news.
