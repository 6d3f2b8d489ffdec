# Texts waited for 15 hours on a channel that carried the same things again and again

**Found by** the fault simulator, with trial 51007570, whose test allows 16 hours. It took 13.7 to 19, and moved with any change.

**How it showed.** We traced each frame of the relay through which all mail passes. Its modem may send 5.4 s in ten minutes. In 15 hours it sent 20 kB of desks' notes, 10 kB of texts and up to 12 kB of plans. The last text was a repair, which rightly waits behind all of that.

| cause | fix | mean of four seeds, with the fixes above it |
| --- | --- | --- |
| | | 16.1 h |
| A debt to another gateway shrank only when it was paid in full. A call that changed while its note was under way, as nearly all do when a note takes hours, sent its words again | An acknowledged row is taken off the debt, and so is what the other's own row shows (`Replica::credit`) | 14.9 h |
| Duty returns in the bursts in which it was spent. A turn began part of the way through one, with its length fixed, so the rest lay idle in every window. That was a sixth of what texts may spend | A turn waits for what returns within its own length (`Duty::permits_at`) | |
| A node that overheard part of a whole plan asked for the rest, although it had that plan. It knew the id only once it had sent the plan itself | It knows the id from the start (`Plans::knows`) | 13.3 h |

The spread came from those: whether a plan went twice, and how many notes crossed.

**Tests.** `calls_that_nobody_takes_hold_no_text_up_for_sixteen_hours` in `harbor-faults`, `tests/debts.rs` in `harbor-calls`, `a_long_queue_leaves_no_duty_idle_but_the_reserves` in `harbor-radio` (1,238 frames before, and 1,673 after), and `a_node_that_overhears_a_part_of_its_own_plan_asks_for_no_more` in `harbor-stack`.

**What failed.**
- Shrinking a debt of the kind `Rest`, or turning a `Whole` into one. The model checker lost a word: a stray row from before a wipe showed that its sender had it, and a `Rest` has no digest to find that out.
- Answering a digest that this gateway once had itself with only its own digest, and dropping debts that are only of stops. Neither gained more than the dice.
- Waiting for only a quarter of the share: 14.2 h.

**Later.** Other fixes took it back over 16 hours, and with other dice it took up to 20. The notes had no brake: each that arrived prompted the next, however full the channel. These figures are for five seeds, with the two worst among them.

| change | mean | worst |
| --- | --- | --- |
| Before | 15.1 h | 18.4 h |
| A digest that came late is answered after four times its delay, as it seldom matches and its answer is the whole call. And a call that waits for a modem's duty is not copied to another neighbour of that modem | 14.0 h | 16.0 h |
| Those, and calm notes rest for as long as the last took | 13.2 h | 16.5 h |
| Those, and urgent ones too (chosen) | 12.7 h | 14.8 h |
| The rests without the late answers | 14.7 h | 17.9 h |

Both waits are now a `respite` (`desks/peers.rs`), which needs a scarce radio and a backlog, or an outage would silence an idle channel. Moves have none. Ten seeds then took 10.1 to 17.0 hours, and 10.6 to 14.9 once that day's other fixes had changed the dice. Trial 21051351, which took 24 to 28 hours, now takes 21 to 26. We took it for cured after six lucky dice, but it is still open.

**What is left.** The relay is full until the end, so the rest is speed work. Never answering a digest gave 2.4 hours more, but it is how a wiped gateway recovers.

**Cost.** A gateway keeps a copy of each row that is under way by radio. Where a scarce channel is so full that a note takes ten minutes, marks and replies reach other desks up to twice as late, and a copy that has missed one is mended up to 12 hours later.
