# A radio relay that dies with a desk's note stops later calls from moving there

Found by a tester, which is a model. 0.5.0 has it too.

**How it showed.** One of two relays lost power while it held a move. At 1% duty the next desk had neither that call nor a later one after 35 minutes, while emergency texts crossed.

**Cause.** One note is under way at a time, and it is repeated after up to 12 hours. Only the loss of the gateway itself brings that forward.

**Fix.** `desks/overdue.rs`. An urgent note that has left is repeated on either of two signs. A neighbour has missed one of its relays for four minutes. Or no port has had a backlog for 90 s, which leaves nothing to explain the silence. Each repeat waits as long as all before it.

**Tests.** The script, and `a_move_that_dies_with_a_relay_soon_goes_by_another_and_holds_up_no_later_one` in `harbor-faults`, on quiet and on busy air.

**What failed.** Repeating the note when the router's `last_loss` for that gateway changes. Remembering the note's relays did not mend that: a relay counts as lost only with two witnesses, and here only the sender talks to it. On quiet air nobody does, so there is no witness at all.

We then took any one neighbour's word at once. On jammed air that repeated notes which were only waiting:

| a missed relay counts | trial 51007570, mean of six seeds |
| --- | --- |
| Never | 14.3 h |
| At once | 17.4 h |
| After a minute, if routes avoid it | 14.3 h, and up to 16.5 |
| After four minutes, if routes avoid it | 13.5 h, but our own routes go on using a relay that only its far side has missed |
| **After four minutes** | 14.4 h |

**Cost.** A note for a gateway that has died unnoticed is repeated about ten times in a quiet day, where it was three times at 1% duty.
