# Fresh fault seeds on the code of the real storm

A model played seeds from 97000001 on 65edf1cf, with the default kinds of fault, and traced each failure.

## 97001155: overdue early

It has the cause of [96001773](seeds-of-crowds.md#a-restart-that-loses-under-a-second), by its symptom, and passes with that fix.

## 97002072: an age that overruled a date

A reader was restored, and its clock was 90 s fast. It got a contact's sixth message, and then a copy of the first, which had lain on a node that was down and so had too low an age.
By their dates, which the gateway's clock can read, the first was surely the older. So the app saw no reason to warn. But the rule that placed it asked whether the sixth was *likely* older, and by the ages it was.
The first went below the sixth, under a divider that claimed a second copy of the sender's app.

Now no message is likely older than one that is surely older than it.

The same trial with true clocks showed a sibling. The third message had only a date of 20 minutes, and its age put it last, though the second had come and was from the same start of the sender's app.
A message that goes on with the start above a gap now stands in that gap. One from another start still goes by its age, but with the warning and no divider.
