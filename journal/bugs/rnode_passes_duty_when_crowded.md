# An RNode could pass its duty on a crowded channel

**Found** earlier, by the models that wrote the product, where the changelog and the manual disagreed.

**How it showed,** by reading. An RNode never says when a frame has left, so the host estimates that, and counts the frame for a minute longer than the window. A channel that is busy with frames which the RNode can't read keeps it for longer. It then leaves in the next window, uncounted.

**Cause.** The driver restarts an RNode that shows no airtime for 90 s, but each frame that it heard began those anew.

**Fix.** If it still shows no airtime 55 s after a frame was taken to have left, it is restarted, which throws its queue away. The carrier sends those frames again, and counts them again.

**Test.** `an_rnode_on_a_crowded_channel_keeps_no_frame_for_longer_than_that_counts_against_its_duty` in `modems/kiss/tests/dialects.rs`. No real RNode has been tried.

**Second fix.** The firmware reports its airtime over two bins of 7.5 s, so a frame that was given just after a burst passed for sent. Now only a rise in that figure shows a burst, and only of frames that were given before it began.
A bin's end can hide the rise, so a figure that outlasts all bursts that were seen counts too. The lab's RNode now reports after sending, as the firmware does.

**Tests.** `an_rnode_keeps_no_frame_that_it_is_given_just_after_a_burst` in the same file. The test in `modems/kiss/src/departures.rs` plays 2,000 random runs of bursts: no frame that left is doubted, and over 97% of those that stayed are.

**Rejected.** Matching the figure against the sum of the frames' airtimes. The firmware's formula is not ours, and a wrong match restarts a sound modem. The firmware's own limit of airtime is checked only before a burst, and is lost at each restart.

**Third fix.** A bin that ends under a burst hides when that began. Above 14 kbit/s an RNode sends one frame at a time, and the first then vouches for the rest of its turn. Either matters only if the channel next stays busy for a minute, and no frame follows.
The figure is zero by then, so the next burst shows its whole length. What the last minute's frames don't explain of it is counted again, but never more than earlier reports fell short, so a firmware whose formula gives more than ours costs nothing.
Doubting every frame that a bin's end could hide would have restarted sound modems, and keeping a whole turn in hand would have cost a fifth of a 1% allowance. The test is `every_frame_that_stays_in_an_rnode_is_doubted_or_counted_again_when_it_leaves`.

A plain KISS modem reports nothing and can't be emptied. A busy channel and an empty one look the same to its host, so none can bound its wait: use ACKMODE there. `only_with_ackmode_does_silence_show_that_a_frame_is_held` shows that.
