# A stick left mail for evacuees and heirs behind

Found by the tester `operator`, a model. `export_with_full_heir` and `export_after_radio_heir` are the same bug.

**How it showed.** `export` exited with 0, and left behind an emergency for someone who had fled to the importer, photos that a full heir had refused, and an emergency that had gone by radio to an heir.

**Cause.** The export looked only at the node that a bundle was bound for just then. That may be a nearby heir, or the very node that exports. And an evacuee's home never learnt where she was: a shelter tells only the home's keeper, and with the home cut off that was the shelter itself, so there was no note to carry.

**Fix.** `node/core/src/stranded.rs` looks at every place where a bundle may be wanted: its home, its target, and where its mailbox's residents are known to be. The copy is bound for that place. A note can add a copy, and never replaces the one for the home. An export also makes notes of the node's visitors for each home that IP does not reach.

**What failed.** The first half alone passed a test in which the home had heard of the move before the cut, and still failed the script. Storing a note whenever a shelter is its own keeper was not tried, as it would spend air in every storm for the sake of a stick.

**Why `--all` stays off.** A copy that is carried away from its target comes back over the air. Only the operator knows whether the importer still has its fiber. Neither the gain nor that waste has been measured.

**Test.** The first two tests of `sticks` in `harbor-node`, and the three scripts.

**Cost.** A bundle that both its origin and an heir hold is on the stick twice, and the importer merges the two. Mail that only a radio-only node holds is still not taken, but its origin's copy is.
