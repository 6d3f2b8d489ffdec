# A stick took no mail for another county from a side whose own border was down

**Found by** a tester, which is a model, on real processes.

**How it showed.** The export had no bundles, and said nothing of leaving any.

**Cause.** [The first fix](stick_leaves_border_mail.md) took any border node in reach for a way.

**Fix.** That node's link across the border must be up.

**Tests.** `a_stick_passes_a_dead_border_and_tells_a_home_abroad_of_a_newcomer` in `harbor-node`, and the script.
