# A rebuilt hub trusted a revoked node, though its residents' apps knew better

**Found by** a second reader, which is a model, as what [an earlier fix](rebuilt_hub_trusts_revoked_node.md) had left.

**How it showed.** A hub whose only neighbour had been stolen and revoked was rebuilt from its first files. An app that had the later plan attached, and the hub handed its text to the stolen node.

**Cause.** Apps took plans from gateways, and gave them one only when the operator said so.

**Fix.** An app notes the serial of its plan once a gateway has shown the same one, in the memo `spread plan.1`. It gives that plan to any gateway of its county that has an older one. A plan that the operator is holding back has no such note.

**Weighed.** This can carry a retuning to a node beyond a cut. So can a stick, and that node first has five minutes to pass it on, and goes back to the old tuning if nobody answers.

**Tests.** The script, and `an_app_brings_a_rebuilt_gateway_its_plan_unless_that_is_being_held_back` in `harbor-engine`.

**Cost.** One write on each app for each plan, and the plan's bytes from each app that attaches before such a gateway has it.

**What is left.** The hub can't know of the revocation before the first such app or a neighbour has brought it, which takes one round trip after that app attaches.
