# Tries of refused mail kept all other mail off a link

**Found by** a tester, which is a model.

**How it showed.** A gateway was full of mail for absent phones, and its neighbour held more for 150 of them. A text for someone who was attached there never crossed.

**Cause.** A refusal had two back-offs. The link paused the whole lane for up to 8 s, and each mailbox tried again every 15 s in its old place in the queue. So the tries came faster than the lane took them, and stayed ahead of all newer mail.

**Fix.** The lane's pause is gone. A try lets other mail of its lane pass, on the air too, and the tries of a lane take at most a sixth of a hop, in turn, so that later lanes get the rest. Notes, which a border may refuse, and destinations past the first 4,096 were held back only by that pause, and now rest like any other.

**What failed.** The first fix charged every try in full. When room came back, 22 of 45 photos had not crossed after twice the time that they need. Now a try that is taken, or whose pieces had crossed already, gives its share back and lets the next go at once. `refused_mail_has_the_whole_link_once_there_is_room` shows it.

**Tests.** `mail_that_can_be_taken_passes_mail_that_was_refused` in `lab/faults/tests/system/slow_links.rs`, and the script of this name. `what_a_full_peer_refuses_holds_up_nothing_else` replaces `a_full_peer_slows_its_lane_and_no_other`, which pinned the pause.

**Cost, and what is left.** While many mailboxes are refused on a slow hop, one whose reader comes back waits for its turn among their tries. Under a backlog that never ends, a try waits for up to an hour of newer mail.
