# A clock that was fast at an offline unblock cost a message

**Found by** a tester, a model, in the fix of [slow_sender_after_unblock](slow_sender_after_unblock.md).

**How it showed.** Ana lifted a block with no gateway in reach, on a clock that was 50 s fast just then, and closed her app. Ben's emergency of some seconds later was thrown away.

**Cause.** The time since the unblock was the wall clock's advance, which was 50 s short. A second way there: after a clock had gone back, a gateway's uptime was counted from the last attachment, and not from the unblock.

**Fix.** A laptop's steady clock goes on between runs, so closed time is now at least its advance. A block also notes how much of the time since the last gateway only the wall clock has told of. A message is discarded only if it
is older than the unblock can be, whatever that clock read. There is no such doubt while the wall clock and the steady one have advanced alike since the unblock, as the time since is then measured. After a clock has gone back, all of the uptime that the app missed counts as after the unblock.

**A wrong turn.** At first a text was given only two minutes of that doubt, to keep a phone's blocks tight. A clock that was an hour fast then still cost a text.

**Not chosen.** An order in place of clocks. An offline unblock is heard by nobody, so no message can be before or after it but by time.

**Cost.** See below. New fields in the records of the clock and of a block.

**Tests.** `a_clock_that_is_fast_at_an_offline_unblock_costs_no_later_message` and `what_a_block_took_stays_away_if_the_steady_clock_has_run_since_an_offline_unblock` in the client's `blocks.rs`, and the script of this name.

**Left, with no fix.** Let a phone be closed before an offline unblock and again after it, or a laptop restart at both times. Take a clock that is an hour fast only in the run of the unblock, and a right one on which the unblock is an hour later.
Every reading and every message is the same, and a text of that hour must be shown in one and not in the other. We show it, so what was written between the last gateway and the unblock can appear.
The test is `known_issue_a_text_from_a_block_stays_away_though_a_phone_is_closed_after_an_offline_unblock`.
