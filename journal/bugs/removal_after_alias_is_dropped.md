# A member's changes were confirmed and dropped after her emergency by radio

**Found by** a tester, which is a model, on real processes.

**How it showed.** Ben posted to a member whom Ana had removed, and never saw her new group.

**Cause.** Her first word to him went under an alias, and her identity waited behind the texts. His app ignored every word about a group from a stand-in.

**Fix.** His app tries the cards of the group's list and of the word itself against the stand-in. Only the alias's owner fits. A change that comes before any such card is kept with the other early ones.

**Tests.** `a_members_changes_and_invitations_count_before_her_identity_has_followed_her_emergency`, `a_change_under_an_alias_counts_although_it_overtook_the_invitation`, and the script of this name.
