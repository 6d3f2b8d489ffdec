# A radio node that was off during a treaty stayed cut off

**Found by** a tester, which is a model, on real processes.

**How it showed.** A plan that shared a channel was published while one of its radio nodes was off. That node never got it.

**Cause.** That of [installed_treaty_cuts_off_channel](installed_treaty_cuts_off_channel.md), which also has the fix, its test and its cost.
