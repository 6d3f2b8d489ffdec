# Mail entered a county that was cut in two by the wrong border

**Found by** a tester, which is a model, on real processes.

**How it showed.** One Wi-Fi link failed in a county with two border links. A neighbour's emergency for a node behind the other border had not come after 7 minutes.

**Cause.** A sketch shows districts, so a neighbour takes all guests of one district for equal. The node that got the mail sent a spare round only if the target's whole district was cut off.

**Fix.** `Router::doors_to` walks the plan from the target through nodes that have no route, and finds up to three that lie at a border. A spare goes to each. Other counties send a bundle that its own county has turned back to the far side of its target's border, which their sketches name. Mail for a resident who has moved to the other part, and her notes, go the same way.

**Tests.** `exits.rs` in `harbor-faults`, with the second border at the same node, another node or a third county, and the script.

**Cost.** Mail for a dead node that has links to a dead border node crosses the border and comes back, up to three times.

**What failed.** We then played 1,574 random maps of two to five counties with up to three cut links, in which links still joined sender and reader. Ten failed. Two more cases now get spares: a district behind the split one, and a neighbour that only the other part borders. Choosing among a county's heirs by lot helped in none.

**Later.** Seven of those maps still failed, as spares went to the other part only if it had an heir of the target. They now also go to up to three of its nodes whose borders lead there on the chart, once for each bundle. `mail_passes_both_parts_of_a_county_on_its_way_to_one_that_neither_borders` shows one. The maps were not played again, and [the kind `splits`](../checks/waits.md) has taken their place.
