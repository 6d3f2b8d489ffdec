# A card marked a contact as a walk-up for good

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** An altered card marked a verified contact, and under a plan with no walk-up chat Ana could never text him again.

**Cause.** The mark took anybody's word, and nothing cleared it.

**Fix.** A card marks only a key that has not answered, and that key's own word clears it. See [whose word a card is](../cards-are-hearsay.md).

**Left.** A mark that 0.5.0 stored stays, as nothing says whose word it was.

**Tests.** `a_card_changes_nothing_of_a_contact_who_has_answered`, `his_true_card_clears_a_false_mark_by_asking_him` and `a_walk_up_says_so_though_his_card_did_not_and_that_stays_for_good`, in `crates/resident/engine/tests/people`.
