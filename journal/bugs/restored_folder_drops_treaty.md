# A restored operator's folder silently ended a treaty that has no border

**Found by** a tester, which is a model, on real processes.

**How it showed.** Bay's operator restored a backup from before a treaty with a county beyond the neighbours, and published a plan. Every node took it, and an emergency for that county then had no way.

**Cause.** A node refuses a plan that drops a key with no mark for that. A treaty with no border brings no key.

**Fix.** Signing leaves a mark for each treaty among the retired keys. A later plan must have every mark of the one that it follows, so no new check was needed.

**Tests.** The script of this name.

**What failed.** The tester suggested asking for the mark of an ending. 0.5.0 wrote none, so a node that had missed an ending under that release would have refused every later plan.

**Cost.** 8 bytes of the plan for each treaty.

**What is left.** A treaty is guarded once this version has signed a plan.
