# A wipe just after a new alerter's cancellation brought the order back

**Found by** a tester, which is a model, on real processes.

**How it showed.** A lone gateway took a plan with a new alerter, and saved her cancellation and her new order. It lost its data folder within 15 s, and then had only the cancelled order.

**Cause.** The copy of the alerts followed the newest plan, while the plan's own copy waited until the node took that up.

**Fix.** The copy of the alerts includes the plan that vouches for them.

**Tests.** The script, which fails without the fix.

**Cost.** The copy is as much larger as the plan.
