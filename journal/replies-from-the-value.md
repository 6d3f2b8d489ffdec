# A call's replies follow from its value

## The problem

A call's value merged in any order, but its replies were also appended to the history, from an event with no name, rank or date. So a line could not be matched, placed or cancelled. Testers, which are models, showed nine bugs with that root, three of them in the upgrade from 0.4.0.

## What names a line

A reply's nonce, in the `pos` column that a caller's lines already used. That needs no new version of the database. Lines from earlier releases get theirs once, at the first start, by their words and their order.

Matching by words at each event was rejected on paper: an old "OK" would swallow a new one.

## Where a line stands

| option | outcome |
| --- | --- |
| By date at every desk | Rejected on paper. Dates are to the second and come from different clocks. A plea that a slow radio had delayed would go above a reply that was written without it, and look answered |
| Below the latest word that its author had, and then by rank | Chosen for desks. It uses no clock |
| By date, but never above that word or a reply that it lists | Chosen for the caller, who gets no ranks |

## Replies of 0.4.0

Only a dispatcher with an unconfirmed letter still has such a reply's nonce. Using the true nonce where it is known, and another elsewhere, would double a reply that one desk knows each way. So all use a hash of the call, the words and how often those came before. The caller is never told of that one, as she would hold a place for it.

## What is left

Only its author's app finds that a reply has expired. While that app is off, colleagues see it as sent. A remark for each delivery would tell them, for one more note per reply on the air.

`no_call_is_left_with_nobody_and_all_come_to_see_the_same` compares every two desks' threads after seeded shifts with cancellations and restores.
