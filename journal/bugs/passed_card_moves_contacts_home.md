# A third person's card moved a contact's home

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A stranger passed on a card with a verified contact's key and another home. Texts and receipts to him stopped.

**Cause.** Every card overwrote the home, and his own introduction never did.

**Fix.** Once his key has answered, only its own veil changes the home, and unconfirmed messages to another home are then sealed again. See [whose word a card is](../cards-are-hearsay.md).

**Tests.** `a_card_changes_nothing_of_a_contact_who_has_answered` and `of_two_cards_that_differ_he_settles_which_is_his_in_either_order`, in `crates/resident/engine/tests/people`.
