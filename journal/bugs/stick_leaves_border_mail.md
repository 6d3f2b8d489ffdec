# A stick carried no mail between a cut-off shelter and another county

**Found by** a tester, which is a model, on real processes.

**How it showed.** `export --all` left out an emergency for another county, and the border node had nothing to export for a visitor from there.

**Cause.** A stick took nothing for a node abroad. Mail for a shelter with no route went back to the visitor's keeper, and the host kept no copy.

**Fix.** A copy for another county is bound for a node at the border that leads there. A host keeps a spare of what it turns back, until its visitor is heard to have left.

**Tests.** `a_stick_carries_mail_between_a_cut_off_shelter_and_another_county` in `harbor-node`, and the script.

**Cost.** One more copy of such mail, within the neighbour's share of the store.
