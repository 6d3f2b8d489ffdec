# An emergency for the first evacuee at a shelter waited for news of the move

**Found by** a model, in [the audit of custody](../custody-audit.md), where one took 1,621 s.

**How it showed.** A shelter's texts had spent its radio's duty. An emergency for someone who had just come there waited 2,513 s at her home, and 2,538 s at its heir.

**Cause.** Notes travelled as texts. An heir sends spares only to shelters that it has heard of, and a home sends none.

**Fix.** A batch with news of a move travels with emergencies' receipts, up to 1 KiB an hour from one shelter, which is 35 to 90 residents. Its first word to each keeper may use as much again, so an heir learns of the shelter, and searches it for all who follow. The same waits are now 4 s or less.
Such a note has the standing `Repair`, which no note had, so no format changes.

**What failed.** Putting notes first among texts gave 2,352 s, as texts had no duty left.

The first version lost mail to expiry in fault trial 31000321, on all of six seeds of its radios. A dispatcher moved twice in 90 s. Her first note now got through at once, and her second was behind emergencies on a channel of 108 frames an hour.
Her home sent her mail to the wrong place and had it back, and that kept the channel full for 72 hours. Her refresh also took the note's haste away. So a refresh leaves that, a note keeps its age in the queue, and after 5 minutes it joins the emergencies as an overdue answer does.
The six runs then showed their last message after 17 to 18.5 hours, against 13 to 19 before.

**Tests.** `lab/faults/tests/system/first_evacuee.rs`, and `calls_that_nobody_takes_leave_air_for_receipts` for that trial.

**Cost.** Up to 2 KiB an hour from each shelter, ahead of texts and in a jam beside emergencies. `evacuation` on `shore` with `sx1262`, seed 1, took 76,885 s of air with the first version, against 76,411.
Past the allowance, an emergency at a home that still stands waits for its note as before.
