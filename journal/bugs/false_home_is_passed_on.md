# A false home was passed on

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ana passed on Ben's card with a false home after he had written to her, and the next person's text went astray too.

**Cause.** His own introduction did not correct the home.

**Fix.** As for [passed_card_moves_contacts_home](passed_card_moves_contacts_home.md). A member's card in a group has the conversation's home too.

**Tests.** `his_own_first_message_puts_right_what_a_list_said_and_what_went_astray_is_sent_again`, in `crates/resident/engine/tests/people`.
