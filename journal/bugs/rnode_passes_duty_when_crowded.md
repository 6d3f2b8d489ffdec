# An RNode could pass its duty on a crowded channel

**Found** earlier, by the models that wrote the product, where the changelog and the manual disagreed.

**How it showed,** by reading. An RNode never says when a frame has left, so the host estimates that, and counts the frame for a minute longer than the window. A channel that is busy with frames which the RNode can't read keeps it for longer. It then leaves in the next window, uncounted.

**Cause.** The driver restarts an RNode that shows no airtime for 90 s, but each frame that it heard began those anew.

**Fix.** If it still shows no airtime 55 s after a frame was taken to have left, it is restarted, which throws its queue away. The carrier sends those frames again, and counts them again.

**Test.** `an_rnode_on_a_crowded_channel_keeps_no_frame_for_longer_than_that_counts_against_its_duty` in `modems/kiss/tests/dialects.rs`. No real RNode has been tried.

**Left.** The firmware reports its airtime over 15 s, so frames that are given just after a burst pass for sent. If they then wait for over a minute and no later frame follows, they leave uncounted. A plain KISS modem reports nothing and can't be emptied, so no host can bound its wait: use ACKMODE there.

`known_issue_an_rnode_keeps_no_frame_that_it_is_given_just_after_a_burst` shows the RNode's case.
