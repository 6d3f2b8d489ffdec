# A clock that was fast at an offline unblock cost an emergency

**Found by** a tester, a model, in the fix of [slow_sender_after_unblock](slow_sender_after_unblock.md).

**How it showed.** Ana lifted a block with no gateway in reach, on a clock that was 50 s fast just then, and closed her app. Ben's emergency of some seconds later was thrown away.

**Cause.** The time since the unblock was the wall clock's advance, which was 50 s short. A second way there: after a clock had gone back, a gateway's uptime was counted from the last attachment, and not from the unblock.

**Fix.** A laptop's steady clock goes on between runs, so closed time is now at least its advance. A block also notes how much of the time since the last gateway only the wall clock has told of. An emergency is discarded only if it
is older than the unblock can be, whatever that clock read. A text is given two minutes of that doubt. After a clock has gone back, all of the uptime that the app missed counts as after the unblock.

**Not chosen.** An order in place of clocks. An offline unblock is heard by nobody, so no message can be before or after it but by time.

**Cost.** An emergency from a block is shown if a phone lifted that offline. New fields in the records of the clock and of a block.

**Tests.** `a_clock_that_is_fast_at_an_offline_unblock_costs_no_later_message` in the client's `blocks.rs`, and the script of this name.

**Left, with no fix.** On a phone, or across a restart of a laptop, take a clock that is an hour fast only in the run of the unblock, and a right one on which the unblock is an hour later. Every reading and every message is the same, and a text of that
hour must be shown in one and not in the other. Giving texts the whole doubt too would bring [unblock_while_closed](unblock_while_closed.md) back on every phone with a right clock. Its sender gets no receipt, and is told that it expired.
The test is `known_issue_a_phone_that_is_an_hour_fast_at_an_offline_unblock_costs_no_later_text`.
