# A node handed mail to a neighbour whom a waiting plan had revoked

**Found by** a tester, which is a model, on real processes.

**How it showed.** A hub was rebuilt from its first files. A neighbour that dialled it brought the later plan, and the hub still handed a text to the stolen node.

**Cause.** A plan waits for 15 s before it is taken up, or for 5 minutes if it retunes a radio, so that it can first be passed on. Its revocations waited with it.

**Fix.** `stack/src/shunning.rs` tells the node at once that each such neighbour is down, and keeps that neighbour's news from it. The carriers keep the contact, so the plan still crosses it.

**Tests.** `a_node_hands_no_mail_to_a_neighbour_whom_a_waiting_plan_revokes` in `harbor-stack`, by radio, and the script, by link. Both failed without the fix.

**What failed.** Taking such a plan up at once was ruled out by reading. It would restart the radios before they had passed the plan on, and cut off the nodes behind one that is revoked by mistake.

**Cost.** Mail goes round a node whose key is being renewed from the moment that the plan arrives.

**What is left.** A node that has lost both of its folders doesn't know of the later plan until a neighbour or [an app](rebuilt_hub_ignores_apps_plan.md) brings it.
