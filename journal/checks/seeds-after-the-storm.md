# Fresh fault seeds on the code of the real storm

A model played 5,000 seeds from 97000001 on 65edf1cf, with the default kinds of fault, and traced each failure. Of those, 4,997 passed, and none lost or doubled a message.

## 97001155: overdue early

It has the cause of [96001773](seeds-of-crowds.md#a-restart-that-loses-under-a-second), by its symptom, and passes with that fix.

## 97002072: an age that overruled a date

A reader was restored, and its clock was 90 s fast. It got a contact's sixth message, and then a copy of the first, which had lain on a node that was down and so had too low an age.
By their dates, which the gateway's clock can read, the first was surely the older. So the app saw no reason to warn. But the rule that placed it asked whether the sixth was *likely* older, and by the ages it was.
The first went below the sixth, under a divider that claimed a second copy of the sender's app.

Now no message is likely older than one that is surely older than it.

The same trial with true clocks showed a sibling. The third message had only a date of 20 minutes, and its age put it last, though the second had come and was from the same start of the sender's app.
A message that goes on with the start above a gap now stands in that gap. One from another start still goes by its age, but with the warning and no divider.

## 97004356: a gap above an unsaid parent

A sender was restored after number 20, and the reader got 26 of the new life while 25 was still on its way. Then two guesses went wrong.

1. Number 37 of the old life came. It rightly passed over the new life's messages, but not over that life's gap, and so stood between 25 and 26, with a gap for 27 to 36.
2. The new life's 27 began a start and went by radio, so it left its confirmed parent unsaid. It took the place in that gap, above its own parent. The rule for unsaid parents came only after the rule for gaps, and the two texts were written under 2 s apart, so their ages decided nothing.

No later message can mend that, as none proves an unsaid parent. The opposite mistake is mended when the message's child comes.
So a message with an unsaid parent now takes no unproven gap above one that may be its parent. And a gap that begins after a restore counts as part of the restored life.

Reading the rule showed a sibling with no fork at all. A restored app's first text lies on a node that is down, and so seems younger than a draft that waits until it is confirmed.
That draft no longer tells of the restore, so the reader took it for one from before, and put it above its parent. A reader can't tell those two apart, so an app that was told of its restore now always states the parent. That costs it two bytes for each start.

`crates/resident/client/tests/client/forks.rs` has a test for each of the three, and the trial is pinned.
