# A gateway was wiped while its mirror was being revoked

**Found by** a model that [checked the mirror](../checks/mirror.md). **It is fixed.**

**How it shows.** A plan revokes a gateway's mirror. The gateway loses its disk before it has that plan, and comes back with it. The only copies are then on the revoked node.

**Our argument that no cure fits the promises.** The manual promises that nodes take nothing but a plan from a revoked one, as a thief may have it. So that disk is lost to the region from then on, just as if it had burnt. The mail survives only if a third disk had it before the wipe.
Until the gateway has the plan, it can have seen the same as in a story with no revocation, since the plan may still be several links away. So it would have to keep every message on three disks at all times, and the same story with two revoked nodes would then lose it. That is a promise for two lost disks, where one is promised.

**Weighed, and not built.**

| option | why not |
| --- | --- |
| Take handed-back copies from a revoked node | A thief could fill stores with bundles that no sender's share binds, for as long as he liked |
| A second folder beside each mirror | It doubles every gateway's writes for the sake of a few seconds, and goes with the machine |

**A second model refuted that argument.** A revoked disk is untrusted, and not burnt. A thief could fill stores only with copies that the ward can't check.
Its cure is that the ward tags each copy with a MAC under a key that comes from its node key, which outlasts the wipe. After a start with an empty store it takes back, from a revoked node too, only rows with its own tag that have not expired, each once and within a mirror's share. That costs 16 bytes a copy by IP, and a narrow session with a revoked key. A thief could replay what the ward once admitted, such as a cancelled text.

**Why we did not build that.** After 60 s of silence the mirror takes custody of its copies, so by the time a disk has been replaced there are no tagged rows left. It also does nothing for a gateway that never comes back.

**The cure.** A sealed envelope needs no trust: any stranger's app may hand one in, and its recipient checks it. So a revoked node hands a copy of all its mail to any neighbour on a lasting link, in a session that both count as down. The neighbour keeps the envelope, its age and its reader, and gives it the lowest standing. A thief gains only a second door for what he could already hand in as an app, and that door shuts once he has sent as much as the node's store holds.

**What it costs.** Each handshake is 34 bytes longer, as the plan no longer has the key of a revoked node. A neighbour dials a revoked node every 15 s. If the ward has lost nothing, its waiting mail may travel twice, as bulk. A stolen or destroyed node hands nothing over, and that is the loss of two disks.

**Tests.** `mail_outlives_a_gateway_that_is_wiped_while_its_mirror_is_being_revoked`, `crates/node/core/tests/node/revoked.rs`, and the script `revoked_mirror_has_last_copy`.
