# Whoever missed a `--renew` could never get the plan

Found by the tester `operator`, a model, with `asleep_during_renewal`.

**How it showed.** An app that was closed, or a neighbour that was off, knew only a gateway's old key. It refused that gateway, which was its only source of the plan with the new one.

**Cause.** Plans went only over connections that a plan vouched for, though a plan proves itself.

**Fix.** An app finishes the handshake with a stranger who claims a later plan, asks for that plan and nothing else, and hangs up. A node answers that question before an app has attached.

A node that dials a link which stays down asks the other end for its serial every 15 s, on a connection of its own under the gossip key, and the newer plan crosses in either direction (`links/courier.rs`).
That also mends a link that was renamed or added while one end was off. The other end calls too, if its own address has changed since the link was last up. Keeping the old key in use for a while was rejected, as a key is often replaced because it is lost or stolen.

**Tests.** `an_app_that_missed_its_only_gateways_new_key_gets_the_plan_from_that_gateway`, `a_plan_crosses_either_way_over_a_link_that_it_keeps_down`, and both scripts.

**Cost.** One more connection every 15 s on a link that is down. A revoked node can fetch plans, which are no secret. An app near another region's gateway may fetch its plan in vain every 30 s.

A `foreign` link needed [a way of its own](foreign_neighbour_missed_key.md).
