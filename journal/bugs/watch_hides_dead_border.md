# The watch hid a dead border

**Found by** a tester, which is a model. It had no script.

**How it showed.** A border vanished, and the page turned green, when the neighbour's only border node was revoked. An idle radio border also read "open" 24 minutes after the neighbour had died.

**Cause.** A county counted as a neighbour only while it had a guest that was not revoked. And a radio hop counts as up until something sent on it goes unanswered.

**Fix.** A border that a treaty has and no guest serves is listed as down.

**Tests.** `a_border_whose_only_guest_is_revoked_is_down` in `harbor-dashboard`.

**Cost.** None.

**What is left.** The watch does not yet say when a radio border was last heard.
