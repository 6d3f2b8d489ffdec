# A restored folder brought back a treaty that had ended

**Found by** a tester, which is a model, on real processes.

**How it showed.** An operator restored a backup from before the end of a treaty that had no border. Nodes took the plan that she then signed, and mail crossed again.

**Cause.** A plan remembered an ending only through the guests that it dropped, and the folder only through its file of the other county's plan. A treaty with no border has no guests.

**Fix.** A plan now lists each ending beside the keys that it has dropped. Nodes refuse a plan that lacks one, and `treaty` reads the endings in both counties' plans.

**Tests.** The script.

**Cost.** 8 bytes in the plan for each ending.

**What is left.** Release 0.5.0 recorded none, so a treaty with no border that it ended is remembered only by the folder.
