# A group's lists stayed apart

Two fault trials ended with members whose lists differed. They had different causes.

## A full gateway, in 99001463

A member's invitation died with a gateway. The only gateway left had 32 KiB, and held her long text to someone who had gone, so it refused each of her requests for the list.
Her app counted a refusal as it did an expiry, and gave up for good after 17 of them, in under five hours.

The limit is gone. By itself that would leave her outside until her text expired, three days later.
A refusal exists so that a person can choose again, and no person writes these words. So the app now seals them even if the gateway says that it is full. The gateway's limits for sealed mail still hold, and leave her room for other readers.
The trial now settles in 84 s. The tests are `a_change_is_told_however_often_it_has_failed` and `a_full_node_refuses_a_post_and_no_word_about_the_list`.

## An invitation from a forgotten life, in 101000338

All three members were put back, with no sign of it, to before their group was made. A node repeated one invitation after four hours, when the trial's last posts were over. Its reader then listed two who knew of no group.

A change or an invitation that is an hour old now makes its reader probe its author. An app that gets a group back from another member's answer probes everyone, as it does for all else that it learns at second hand.
Probing everyone for each old change was ruled out on paper, as it costs 992 messages in a full group whose phones were off. A younger repeat is still put right only by the group's next message.
The test is `a_late_invitation_brings_back_a_group_that_all_the_others_have_forgotten`.
