# An emergency that waited at home for an evacuee's dead shelter was never listed as stuck

**Found by** the tester `tally`, a model, from reading the code.

**How it showed.** Ben had moved to a shelter, which went down. An emergency for him lay at his home for 75 s, with no problem listed.

**Cause.** A home holds such mail in the mailbox, and `core/src/transit/stuck.rs` took all of a node's own mailboxes to be waiting for phones.

**Fix.** It counts if the mailbox has claimants and there is no route to any of them, and the problem names the shelter. One whose recipient was last at this node only waits for a phone, and is not listed.

**Tests.** The script, and `an_emergency_for_a_cut_off_shelter_is_reported_but_not_one_that_waits_for_a_phone`.

**Later.** If two residents shared the mailbox and one could be reached, nothing was listed. It now counts while any claimant who is still owed a turn has no route, unless an app at this node has taken it. `an_emergency_for_a_cut_off_shelter_is_reported_though_another_shares_the_mailbox` shows that. The other may be its owner, if she is away or at a third node.
