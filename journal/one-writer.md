# One function changes a held bundle

**The problem.** In 0.6.0, 18 places outside `custody/` wrote a bundle's entry and ten discarded bundles. Each had to keep the accounts itself, and the core had no assertion. A model found this by reading, after several bugs in which a new feature had forgotten an account.

**Options.**

| design | verdict |
| --- | --- |
| One record with all of a bundle's holders, and one reconciler | Not built. Mirrors' copies, shadows, rosters and calls differ in durability and format, so it needs migrations |
| A timer for each bundle | Not built. A million entries already take 63.8 of 64 MiB |
| `Custody::apply`, which takes a tag and a move | Built. No format changes, and an entry still has 24 bytes |

**What it does.** `apply` refuses a tag whose key has passed to another bundle, takes the old entry off the accounts, and puts the new one on. Whether a bundle is set aside now follows from its entry, so the table of their sizes has gone. Every removal has a reason, which `harbor status` counts as `ended_*`.

A removal that would break an invariant is refused, and fails the fault simulator. It panics only in a debug build, as keeping a bundle is always safe and a panic would come again at each start.

Every 2 s the simulator also walks each store. A queued bundle must be in a queue, a leaving one must have a ticket that some part holds, no wait may end before the next review, and a resident's message that nobody has taken must want a second disk.

**Evidence.** `harbor faults --hashes` gave the same histories before and after for 40 seeds from 310000000 with the default kinds, and for 30 from 310001000 with splits, takers, travellers, full stores and large files. The new checks found nothing in them, which was against our guess.

**Left.** Senders' accounts and inherited bytes are still changed where a record is written, and not derived from the entry.
