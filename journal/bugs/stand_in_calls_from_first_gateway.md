# A full prepared phone called from the plan's first gateway, as "Unknown"

Found by the tester `porch`, a model. 85cb530 has no temporary identity.

**How it showed.** Ana's phone was opened with its storage full. Her call went to a desk 30 km away, though her own gateway had one.

**Cause.** The temporary identity took her name and home from the tab's sessionStorage, which a new launch lacks. It then chose the plan's first gateway.

**Fix.** A prepared phone also keeps the name, the home and the choice about the name in a cache, and rewrites that only when they change. A walk-up page has no caches, and uses localStorage. Both copies go when the app finds no identity.

**What failed.** localStorage on a prepared phone. With 30 KB free it worked in 3 of 3 runs, but with 8 KB or none it was lost in 5 of 6. A cache opened in 6 of 6.

**Test.** The script of this name. It leaves 8 KB free in place of the tester's 100 KB, with which the store opened in most of the fixer's runs and in one of the tester's five. It checks the name too. The tester's script passed three times after the fix. Neither notices a run in which the store opens.

**Cost.** The three values are kept outside the store. A phone has no copy if it was never opened with room under this release, or if one of them changed while it was full. It then calls as before.
