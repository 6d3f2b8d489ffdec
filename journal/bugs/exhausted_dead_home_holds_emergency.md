# A radio node that died with its duty spent was not found dead for an hour

**Found by** a tester, which is a model, on real processes.

**How it showed.** On a channel with 1% duty, a gateway spent its allowance and lost power. An emergency for one of its residents waited for it, though his app was open one idle hop away.

**Cause.** A neighbour whose last frame said "exhausted" was excused every missed answer for a whole window.

**Fix.** Such a node keeps duty for answers, so its silence now counts as any other's does. The excuse stays only where the allowance is too small to keep any.

**Tests.** `a_neighbour_that_dies_with_its_duty_spent_is_soon_given_up_on` in `harbor-radio`, which failed without the fix, and the script.

**What failed.** A first version also excused one that had been heard since its first miss, or was silent for under a minute. One seed in two then took over 150 s.

**Cost.** A live neighbour that has spent even its duty for answers counts as down until it answers a probe.
