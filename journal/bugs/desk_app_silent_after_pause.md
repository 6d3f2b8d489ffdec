# A dispatcher's app once stopped answering after a pause

Seen once by a tester, a model, in 0.3.0. **It has not been seen again, and its cause is not known.**

**How it showed.** After 80 s under SIGSTOP the app answered no command, and logged nothing. Two reruns and 36 more pauses didn't repeat it.

**What was tried.** Eight dispatchers' apps were each paused for 80 s three times, with a call shown just before and another made meanwhile. Up to 700 scripts connected to each during the pause and hung up. All 24 answered within 0.3 s of waking, and the calls arrived. Reading the driver, its sockets and its sessions found no wait that a pause makes endless.

**The likeliest cause** is [a failed `accept`](app_stops_accepting.md), which had just those signs and is fixed. A pause lets connections pile up, which can use up the descriptors. That is a guess.

**If it comes again,** the page sounds its alarm within 20 s, and nodes send new calls on after 15 s.
