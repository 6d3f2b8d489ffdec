# What was written after an unblock was thrown away

With `written_after_unblock_lost`.

**Found by** the testers `clients` and `record` and the reader `review`, all models.

**How it showed.** Ben sent an emergency 10 s after Ana had unblocked him, and she never saw it. Either his clock was 40 s slow, or her app was closed while her gateway restarted with its clock behind.

**Cause.** A message was discarded if its age was more than the time since the unblock. The age came from the sender's date, which may err by two minutes either way, and the time since from the steady clock,
which errs low on purpose. Its number was then remembered, so no repeat could mend that.

**Fix.** Both sides of the comparison are now bounds, the right way round. The age is what the nodes have counted, which is never too much. The time since is on a second line of the app's clock, the *utmost* time, which goes as fast
as the steady clock, the wall clock or the gateway says, whichever is most. If the wall clock went back while the app was closed, and no gateway's uptime says how long that was, nothing more is discarded by age.
A date can still say that a message is from before the block, and so have it shown.

**Not chosen.** Asking the sender's app which numbers were written in the block. It needs no clock, but tells them of the block, and a sender who has left can't answer. A margin of two minutes on the date would have passed the first script,
and still lost mail where a device and its gateway are slow together.

**Cost.** A text from a block is shown if it first comes after the block, and the time that it lay on a node that was down is more than the time from its writing to the unblock. The clock's record and a block's have new fields.

**Tests.** `what_is_written_after_an_unblock_is_shown_whatever_the_two_clocks_say` and `what_is_written_after_an_unblock_is_shown_though_the_app_was_closed_and_clocks_lost_time`, in the client's `blocks.rs`.

For what this missed, see [fast_clock_at_offline_unblock](fast_clock_at_offline_unblock.md) and [blocked_text_held_up](blocked_text_held_up.md).
