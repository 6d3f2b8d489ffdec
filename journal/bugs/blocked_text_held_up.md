# A text from a block was shown after it, if it had been held up

**Found by** a tester, a model, as the cost of [slow_sender_after_unblock](slow_sender_after_unblock.md).

**How it showed.** Ben wrote during a block, and the text lay in his closed app or on a node that was down. Ana saw it after she had unblocked him.

**Cause.** Only the nodes' count of its age could discard it, and they had counted none of that time. Its date said when it was written, but a sender who is slow together with their gateway gives the same date to a new text.

**Fix.** The guess delays the text, and the sender settles it. A message whose date is over two minutes before a block's end is declined, so the nodes keep it, and the app makes an ordinary offer, which says nothing of a block. Every answer now
ends with its sender's clock, or says that this has been set since an unsettled message was written. If it agrees with ours, or [lags too little to matter](blocked_text_after_late_answer.md), the message is discarded. Otherwise it is shown, as is any later one of the kind.

**Not chosen.** The date alone, which loses mail. The clock in the sender's own offers, which lie on the same node that is down. Comparing with their earlier messages, which a power cut outdates.

**Cost.** 6 bytes in each answer, and a handshake. A new text from a sender who is slow together with their gateway waits for that, and expires if their app stays closed for its lifetime. They are told.

**Tests.** `what_waited_in_a_closed_app_or_on_a_node_that_was_down_stays_away` and `a_text_that_only_a_slow_clock_puts_in_a_block_is_left_with_the_nodes_until_its_sender_answers`, in the client's `blocks.rs`.

**Left.** An emergency is shown at once, as its sender may never answer, and it may be new. A text whose sender's clock is wrong has no date to go by, and nothing else tells it from a new one.
The test is `known_issue_an_emergency_from_a_block_that_lay_on_a_node_that_was_down_stays_away`.

## Why the script has no fix

It passed at first, and is open again: its sender's app is closed while the gateway restarts, and to believe such an app [lost new texts](corrected_sender_loses_held_text.md). Take two histories, in which Ana unblocks Ben at noon on Tuesday.

1. Ben writes at noon on Monday and closes his app. His gateway is off for a day. Every clock is right.
2. The gateway and Ben's device come out of a power cut a day slow. He writes just after noon on Tuesday, and both are put right as they restart.

In both the text is dated Monday, the nodes have counted seconds on it, and Ben's app finds a new run of its gateway and a day more on both wall clocks. Ana's app and every packet are the same too. The text must stay away in the first and be shown in the second.
Ben's answer could give the most by which his clock may have been corrected, but that is the whole time for which his app was closed, and so covers the unblock whenever he wrote before it and came back after.
Only a third clock that ran throughout and saw the text could tell, and a region that was switched off has none. We show the text.

Both histories need Ben's device to restart, or its own count of time would tell them apart. A second reader, which is a model, also saw that the proof doesn't cover a text whose gateway stayed up. That gateway could stamp it with its run and uptime, and Ana's app may have heard a later stamp before the unblock. That was not built.
