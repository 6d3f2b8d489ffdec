# A twin's answer ended a copy that was meant for the other

Found by the tester `ledger`, a model.

**How it showed.** One of two residents with one hint had last been at a shelter that then died. Her home took a text for her, and deleted it 30 s later.

**Cause.** A keeper sends each claimant a copy of their own, which ends when those at its target have answered. When the shelter counted as gone, the copy was turned back to the keeper and stayed such a copy, so the twin's "not mine" there ended it.
The same could happen at a shelter where both had stayed, once the owner had moved on.

**Fix.** A copy that gets another target is again owed to all. One at a shelter goes back to the keeper if a claimant who has stayed there has left without a turn.

**Test.** `mailboxes::a_copy_for_a_shelter_that_has_died_is_not_ended_by_a_twin_at_home` and `mailboxes::a_copy_follows_its_owner_from_a_shelter_where_their_twin_has_stayed` in `harbor-node`, and the script of this name.

**Cost.** If two twins have stayed at one shelter and only one is still there, their mail goes between it and the keeper, ever less often, until it expires.
