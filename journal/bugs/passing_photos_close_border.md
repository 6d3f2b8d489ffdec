# Photos from another county closed a border to emergencies

**Found by** a tester, which is a model, on real processes.

**How it showed.** 24 photos for phones that were off filled 45% of a border node. An emergency for an open app beyond it was then refused.

**Cause.** All mail that could leave at once shared one limit. A photo counts as able to leave while the next link is up, even if the next node then refuses it. Texts did the same.

**Fix.** Imported files count for at most 30% of the store against other mail, and all other imported mail for at most 35% against emergencies. So each class keeps the room above the one before, whatever that one has taken.

**Tests.** `borders.rs` in `harbor-node`, and the script. The test also fills the node with texts.

**Cost.** In the worst case other counties' mail holds 70% of a store, and one file more. It was 45% and one file.

**Later.** Texts that stayed after all still closed a border to other texts. Once the way to a node refuses the mail of over three mailboxes, texts for it no longer get the last part of the room. `texts_that_the_next_node_refuses_leave_the_way_open_to_texts_for_another` shows that. Our first version looked only at the texts' lane, and most of such a flood travels as bulk.
