# A gap behind a replaced check-in stayed pending after its expiry

**Found** in 0.5.0 by fault trials, which a model traced.

**How it showed.** Trials 104001930, 211001863 and 214004607 left a gap pending for 72 hours.

**Cause.** The word of the replacement had cut the gap off and given it its mark. When the check-in came after all, `fill` narrowed only a gap that it had cut itself.

**Fix.** It also narrows the gap that has its parent's mark, and where there is no fork, all that adjoin that one.

**Tests.** Those trials.
