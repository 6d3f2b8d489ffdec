# The watch hid a dead border

**Found by** a tester, which is a model. It had no script.

**How it showed.** A border vanished, and the page turned green, when the neighbour's only border node was revoked. An idle radio border also read "open" 24 minutes after the neighbour had died.

**Cause.** A county counted as a neighbour only while it had a guest that was not revoked. And a radio hop counts as up until something sent on it goes unanswered.

**Fix.** A border that a treaty has and no guest serves is listed as down. Each radio notes when a frame last came from each county, and its node's health report carries that. The watch shows the latest of all. After 10 minutes it no longer calls the border open, and its headline says so.

**Tests.** `a_border_whose_only_guest_is_revoked_is_down` and `a_radio_border_says_when_it_was_last_heard` in `harbor-dashboard`, and a new script.

**Cost.** Four more bytes in such a node's report, and two for each further county. A watch of 0.5.0 takes that report for one of another release.

**What is left.** Silence alone does not make the page red, as an idle neighbour may be silent too. We added no probes: a border is down only when every pair of modems has failed, which on a large shared channel would take much of the mail's duty.
