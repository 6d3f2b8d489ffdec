# A former dispatcher's reply reaches the caller, and no desk

**Found by** the model that mended calls in the app.

**How it showed.** A dispatcher has no gateway while a plan leaves her out, and replies to a call. When she attaches, the caller gets the reply, and no desk has a line for it.

**Cause.** Her app handed over its waiting letters as it attached, before it had the gateway's plan. Nodes carry a reply as any mail, and only its copy for the desks needs a listed dispatcher.

**Fix.** Replies that no node has saved wait for the gateway's word on the desks, which the engine holds back until it has the plan. A plan that drops her refuses them, and she is told why.

**What was rejected.** Waiting for the answer to her list of calls, which a gateway of 0.4.0 never gives and a full device drops.

**Tests.** The script of this name, and `a_reply_that_has_waited_goes_only_if_its_gateways_plan_still_lists_its_dispatcher` in the engine's `calls`. Both failed without the fix.

**Cost.** One round trip to the gateway for a reply that has waited.

**What is left.** A dispatcher who is dropped while abroad is [now mailed that plan](unlisted_reply_from_abroad_reaches_caller.md), with the exceptions that are given there.
