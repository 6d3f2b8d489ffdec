# A radio node that was off during `--renumber` never got the plan

Found by the tester `operator`, a model.

**How it showed.** A channel lost a member. The node that had been off came back under its old number, which the others dropped as an unknown sender. Its emergency never left.

**Cause.** A member's place is its address. With two numberings, a frame is from nobody, from the hearer itself, or from the wrong node, and a request for the plan names the wrong holder.

**Fix.** News from any sender that has the channel's key is heard as hearsay, of which only a signed plan is believed. Each plan has the serial of the last renumbering. Whoever hears of an older one sends the next plan, whether or not it was named.
A node that hears of a newer plan from a member that it has no number for asks anybody.

**Tests.** `a_node_that_was_off_while_its_channel_was_renumbered_gets_the_plan`, with four numberings, and the script.

**Cost.** Several members may answer at once, within the twentieth of the time that answers may take. A revoked node that claims such an old plan is answered too.
