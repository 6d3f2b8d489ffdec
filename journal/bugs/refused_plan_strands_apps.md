# After one plan that apps refused, they got no later one

Found by the tester `tools`, a model.

**How it showed.** A plan that lacked the newest node was published. Nodes and apps refused it, and nodes took the next. Apps stayed behind for good, and a call failed with "this plan has no desk".

**Cause.** A node kept and spread a plan that could not follow its own, and gave each app only the step that began at the app's plan. That step led to the bad one.

**Fix.** Such a plan is refused where it arrives, so `publish` fails and no step leads to it. A store of an earlier release may hold such a step, so an app that is refused one asks for the whole of the newest plan.

**Tests.** `a_plan_that_trusts_a_revoked_key_again_is_declined_listed_and_given_to_nobody`, and the script.
