# A second look at the apps

The tester was a model, and wrote none of what it tested. It took what changed in the apps after commit `901dd3ac`, and used real processes unless this says otherwise.

## Three changes that were made for speed

**A date's slot in the clear: undone.** A bundle's age says when a text was handed over, by no clock. The slot said what its sender's clock read, so the two together gave a listener the error of that clock. That links the texts of a sender or a gateway with a wrong clock, whoever they are for.
The first byte also told outright that a clock was unconfirmed, or that a draft had lain in a closed app. Version 0.4.0 sealed all of it.

**A name of 14 bits: undone.** These odds are worked out, for loads that we assumed. Neither case needs a restore.

| what goes wrong | it takes | among 500,000 residents | 14 bits | 22 bits |
| --- | --- | --- | --- | --- |
| A text is taken for a copy | The same words, mark and name in two starts, with no ratchet | Ten such pairs each, in a storm | 1 storm in 110 | 1 in 27,000 |
| A text stands above an earlier one | The same name in two starts, and marks within 16 | Ten starts each, in a day | Up to 1 a day | Up to 1 in 230 days |

Undoing both costs about 2.9 of a bundle's 62.3 bytes on each hop. We did not play the storm again.

**The test of busy RNodes: replaced.** It had asked one seed to finish in 1,200 s, and then only 3 of 16. That seed now takes 1,233 s, and the old code is recorded to have missed the limit on 15 of 32.
The mean of 32 seeds must now keep to 1,200 s, and each to 1,400. That fails on a slowdown which one seed would often pass. The mean is 1,197 s, so it has little room.

## What was found

**After a conversation was cleared, late texts stood out of order.** A sender wrote nine texts in three lives under wrong clocks, each into its own copy of a node, and the reader met those nodes in random order. In 18 runs no text stood above its ancestor, and `follow` agreed with `list`. Lines moved in two of them.
In 18 more the reader cleared the conversation after the third text, and 13 went wrong. There were two causes, and the first needs no restore:

- A missing text's gap was deleted, so the text went to the end when it came. A cleared gap now stays as a vacant row with no time.
- A line that belonged above a cleared one stayed at the end. The log now names the lines below that one too.

All 36 runs then passed.

**A restored caller's new call could be closed unseen by the desk that holds her first.** Closed calls were no kin, so a desk that was off meanwhile never got those words. That is [now fixed](../calls-under-two-names.md#closed-calls).

## What held

| tried | result |
| --- | --- |
| An upgrade from 0.4.0 with 16 texts waiting and a file half across a radio hop, by stop and by kill | All were shown once and in order, also with the sender off |
| Eight live `tar` backups of a lone node's whole folder, unpacked in any order after kills and wipes | All 50 saved texts were shown |
| Texts on a node that was off for 4, 11, 100 and 400 days | Each had its true time |
| Taken and closed calls under leaps from -30 to 400 days, with a gateway killed | No stage changed |
| A restored caller whose desk is off, after those leaps, and after an upgrade from 0.4.0 with her call open | The next desk had all her words in one row |
| An hour's alert under four mixes of clocks, wrong by 3 hours to a year, and then put right | It stayed in force, and its cancellation reached all |
| Old region files of 0.4.0 and of today, from the operator's folder and from its backup | Each was refused, and new revocations took effect |
| A line that moves in an open page | It is shown once, in its new place. The new browser test edits the app's answers to move it |

## The new proofs

| proof | what we tried against it | ruling |
| --- | --- | --- |
| A date comes round | Neighbouring texts could bound it, but a text may have none | It stands |
| A restored reader and an undated text | A parent's mark would tell, but the second text never comes. The app claims no fork | It stands |
| A closed call that is sent again after 14 days | A desk could drop it by its date, which would lose the other story's call | It stands |
| Both pairs of an alert whose age is broken | A neighbour could time the restart, unless it was cut off too or the break lies further back | They stand |

## The changed tests

Only the test of busy RNodes had been eased. These were read, and are as strict or follow a design that changed:

- The thieves', the crossing lives' and the old revocation's assert more than before.
- The checker lets a line move later, but only with a notice, and newly faults a text above its ancestor.
- Exact byte counts rose by the date's one byte. Two expected labels were false ones, from a date that had come round.
- The padded train is now counted directly, with a control.
- Radio remnants of version 1 are ignored, and the upgrade above shows that their file still arrives.
- A frame that stays in an RNode must be charged when it leaves, which is the promise of duty.
- The calls' tests moved to real nodes. The alerts' and the forged answer's keep their assertions.
- An early "overdue" now needs a declared wrong clock. A refused draft may go only from a backup that is older than the refusal and was put back unnoticed.
- Two scripts that must lose a text now destroy its third copy too, and the map's test clicks the link that it read.
