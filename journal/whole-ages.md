# A bundle says whether its age is whole

## The problem

A reader has two clues to a message's age. The nodes' count misses any time on a node that was off. The sender's date is wrong if her clock and her gateway's are wrong together. The app believed whichever said older, as it could not tell an outage from a slow clock. Three open bugs came from that, each with a test that was expected to fail:

- A slow sender's gap was called missing early.
- A slow sender's text from after an unblock was folded.
- A radio text from the last 20 minutes of a block had no label, if it lay on a relay that was off.

## Options

| option | why not, or why |
| --- | --- |
| Let only counted time end a lifetime | With right clocks, a sender would no longer hear of an expiry through an outage |
| A signed time for the region | It proves only that a moment has passed, and a blackout stops its signer too |
| Ask the reader's gateway whether it has restarted | It was built in 0.6.0, and is now deleted. It knows nothing of the relays before it |
| Label every radio text whose 20 minutes touch a block | It would fold ordinary texts just after each unblock |
| One bit on each bundle | Built first. The simulator then showed a text with a whole age of nothing that was 622 s old, at seed 6. A radio at 1% duty had sent its batch again, with the age that it was packed with |
| Three states: whole, loose after a radio, and broken | Built next. A loose count overruled no date, so a slow sender's gap was still called missing early beyond a radio |
| Pack a late batch again | It would resend fragments that have come, and duplicate a batch whose answer was lost |
| A late poll states its batch's age | Built, and the third state is gone. It costs about 4 bytes, only if the first fragment left over 20 s after the packing. It has a tag, or any node could age a neighbour's mail |

## How the state is kept

The origin sets it on a submission that follows an admission, so the app link needed no new field for that. A node's record has the state, but only the run that wrote the record reads it. So a restart, a mirror's copy, a stick and a restored disk all clear it with no code of their own. Comparing the record with the clock's last reading was not enough, as one rounds up and the other down, which seed 38 showed. A node that has had no turn for 150 s clears it too, as it may have been paused while bundles waited in its sockets.

It costs no byte on IP links. On the air it is part of a message's style, which a batch states once. A table rounded ages down by a 64th on each hop, which is nine minutes of ten hours, so that now stops at 32 s.

A draft can wait in a closed app, where no node counts. Its date then takes the long form, which a whole age never overrules. That form was used from 20 uncounted minutes, and is now used from 3, at a cost of up to four bytes.

A whole age still errs low while a link stalls. So it overrules only a date that is older by 6 minutes. `crates/lab/faults/tests/system/ages.rs` checks half that bound against the true time in 13 fault trials.

## What stays unknown

A fast clock and a node that was off each make a message look younger. So a gap is timed only by a whole age that no date contradicts, or by a date and an age that agree, and otherwise the app says that it can't tell. To say so after every restart would have labelled most late texts of a storm. What remains is a sender and gateway who are fast by just as long as a node was off.

A restored app with no gateway, or with two clocks that were set back, can't know how long it was away, unless it runs on Linux and the machine has not been booted. Fault trials 700519, 700675, 800728 and 241000266 each had an expiry reported late for that reason. The app now says that it can't tell, and the checker takes that as a label only where a clock was wrong or no gateway was in reach.

The label waits 10 s after a start. Otherwise each start on a doubted clock would write it and take it back.
