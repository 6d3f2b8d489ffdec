# An emergency that passed waiting posts put them out of order

**Found by** a tester, which is a model, on real processes.

**How it showed.** With no gateway, Ana posted a photo and then a text, and wrote one member an emergency. He read the text above the photo, with a divider that spoke of two copies of her app.

**Cause.** [The emergency passes the posts](emergency_above_earlier_text.md), and so had a lower number than they did, but a higher mark in the same start. A reader takes a lower mark as proof of an ancestor.

**Fix.** An emergency that is written while a group's message waits for that person has a start to itself, and ends the one before.

**What failed.** At first the earlier start went on. If the post was then dropped, the next text had its offset back and went bare, which named the post as its parent.

**Elsewhere.** A word about the list that a full gateway refused was sealed at once, and so passed waiting posts too. It now fails there, and a probe follows. The test is `a_change_that_a_full_node_refuses_passes_no_waiting_post`.

**Not chosen.** Giving it another mark as it passes. A copy of the app in which it did not pass would then send it as a second message.

**Cost.** Such an emergency, and the messages after it until a receipt, can be 5 bytes longer.

**Tests.** `posts_that_emergencies_have_passed_keep_their_order_in_any_order_of_arrival`, `a_text_after_an_emergency_that_passed_a_dropped_post_shows_no_fork`, and the script of this name.
