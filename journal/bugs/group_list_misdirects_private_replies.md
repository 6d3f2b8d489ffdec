# A group's list misdirected private replies

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Eve listed Ben with a false home. When he later wrote to Ana, her reply and her receipt never reached him.

**Cause.** His own introduction did not correct the home.

**Fix.** As for [passed_card_moves_contacts_home](passed_card_moves_contacts_home.md). A member's card in a group has the conversation's home too.

**Tests.** `his_own_first_message_puts_right_what_a_list_said_and_what_went_astray_is_sent_again`, in `crates/resident/engine/tests/people`.
