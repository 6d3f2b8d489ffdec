# An island that caught up by radio sounded cancelled CAP orders

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two alerters had opened a warning and its cancellation across a cut, so those were in different threads. An island that came back fetched the warning first, and sounded it for up to 5 s.

**Cause.** Nodes held an alert back only if a later version replaced it, and not if another alert's dossier had ended it.

**Fix.** Nodes apply the same rulings as readers, and treat an alert that its incident leaves nowhere as replaced.

**Tests.** The script, which fails without the fix.

**Cost.** A node works the rulings out whenever it takes an alert. One that is over in only a part of its area can still sound there until its cancellation comes.
