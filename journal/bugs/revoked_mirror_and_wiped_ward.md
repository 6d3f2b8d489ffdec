# A gateway was wiped while its mirror was being revoked

**Found by** a model that [checked the mirror](../checks/mirror.md). **It is open, and we believe that it is the loss of two disks.**

**How it shows.** A plan revokes a gateway's mirror. The gateway loses its disk before it has that plan, and comes back with it. The only copies are then on the revoked node.

**Why no cure fits the promises.** The manual promises that nodes take nothing but a plan from a revoked one, as a thief may have it. So that disk is lost to the region from then on, just as if it had burnt. The mail survives only if a third disk had it before the wipe.
Until the gateway has the plan, it can have seen the same as in a story with no revocation, since the plan may still be several links away. So it would have to keep every message on three disks at all times, and the same story with two revoked nodes would then lose it. That is a promise for two lost disks, where one is promised.

**Weighed, and not built.**

| option | why not |
| --- | --- |
| Take handed-back copies from a revoked node | A thief could fill stores with bundles that no sender's share binds, for as long as he liked |
| A second folder beside each mirror | It doubles every gateway's writes for the sake of a few seconds, and goes with the machine |

**Test.** `known_issue_mail_outlives_a_gateway_that_is_wiped_while_its_mirror_is_being_revoked`. Its control shows that a gateway which has the plan moves its copies in time.
