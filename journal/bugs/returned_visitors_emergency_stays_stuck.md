# A host listed a delivered emergency as stuck after its visitor had gone home

**Found by** a tester, which is a model, on real processes. It was a regression from [the spares that a host keeps](stick_leaves_border_mail.md).

**How it showed.** The border node went on listing it, also after a stick had delivered it.

**Cause.** Word of her move was only for the shelter. And a copy that had come back to her home went to and fro after its release, which renewed the spare.

**Fix.** The node that finds no route for such word reads it, and gossips it. A spare stops counting as stuck once a stick has it, until her keeper sends it again. A release also ends the copies at the home of one who is abroad, if IP reaches that.

**Tests.** `a_host_lists_no_emergency_that_its_visitor_has_got_at_home_or_by_stick` in `harbor-node`, and the script.

**Cost.** One short word by IP for each message to someone abroad.

**What is left.** No release crosses a border or the air. So if IP doesn't join the sender to her home, one that a stick has delivered is listed again.

## Why a node can't know that a stick has delivered it

In one story the stick reaches the other side, and in another it is lost on the way. No link, radio or stick comes back in either, so the node has seen the same. It must list the emergency in both or in neither, and in the second its operator is the only one who can still send it again.
What it lists is true in both: its own copy can't leave, and it has no word of a delivery. `known_issue_an_emergency_that_a_stick_has_delivered_is_not_listed_as_stuck` has that story.

That proves nothing where word could come back by air or across a border. Releases don't take those ways, and sending them there was not tried.
