# A host listed a delivered emergency as stuck after its visitor had gone home

**Found by** a tester, which is a model, on real processes. It was a regression from [the spares that a host keeps](stick_leaves_border_mail.md).

**How it showed.** The border node went on listing it, also after a stick had delivered it.

**Cause.** Word of her move was only for the shelter. And a copy that had come back to her home went to and fro after its release, which renewed the spare.

**Fix.** The node that finds no route for such word reads it, and gossips it. A spare stops counting as stuck once a stick has it, until her keeper sends it again. A release also ends the copies at the home of one who is abroad, if IP reaches that.

**Tests.** `a_host_lists_no_emergency_that_its_visitor_has_got_at_home_or_by_stick` in `harbor-node`, and the script.

**Cost.** One short word by IP for each message to someone abroad.

**What is left.** No release crosses a border or the air. So if IP doesn't join the sender to her home, one that a stick has delivered is listed again.
