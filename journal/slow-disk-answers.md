# A disk that is too slow to answer multiplied mail

## The problem

A model played three gateways in a line, with 3,600 texts, while each sync of the middle one took 25 s. Apps were handed 127,005 bundles, and 14,514 waited at one node. With syncs of 19 s those figures were 7,223 and 33.

A bundle goes on before it is durable, and its bringer is answered only afterwards. A sync counts as hung after 20 s, and every waiting answer then became "only in memory, keep it". So such a node never answered for anything, though it had delivered nearly all of it. Each recovery brought every bundle again, and each repeat earned another receipt.

## The options

Only the last was built, and the others were reckoned.

| option | why not, or why |
| --- | --- |
| Count a disk as well only after a quick sync | Its own residents could then never have a text saved, as they can today |
| Let the 20 s grow with the last sync's time | A link's answers go in order, so it would stand still for as long. A card that is quick and slow by turns would escape the rule |
| Remember what has passed, and drop it when it comes again | A bundle may rightly come back, and a node's state would grow with its traffic |
| Answer for a bundle that the next node or its reader already has, whatever the disk does | Built, in `custody/unanswered.rs`. It needs no threshold, and holds for a slow, flapping, full or hung disk alike. What has not left is still only in memory, and its repeats merge with it |

With that alone, apps were handed 7,522 bundles, and at most 20 waited at one node. `a_card_that_is_too_slow_to_answer_multiplies_no_mail` is the test.

## What does not share the cause

Mail that [goes round its gateways while it waits for duty](bugs/mail_goes_round_gateways_for_duty.md) is moved, and not copied. A link that drops loses the answers that were under way, so its last window comes twice. That is at most once for each drop, and this change does not touch it.
