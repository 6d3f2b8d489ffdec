# A foreign link whose far end was dead was shown as up

**Found by** the tester `depot`, a model.

**How it showed.** A minute after the far gateway was killed, the near one's status said "up" and "Problems: none", and its metrics agreed.

**Cause.** `stack/src/lib.rs` showed every state but `Down` as up, and so `Unheard` too, in which only the relay answers.

**Fix.** Such a link is not up in the status, the metrics or the health record, and is printed as `unheard`. After 30 s of that, within any planned window,
the daemon lists the problem `link`. Routing is unchanged, and the relay's address still counts as one that worked.

**Test.** The script, which now asks for both the state and the problem.

**What failed.** Listing the problem at once raised a false alarm for 10 s at the start of `foreign_delay_resends_for_ever`, whose relay is healthy but slow.

**Limit.** A relay that takes over 6 s longer than the plan says is unheard at the start of a session, until the first answer comes. The router sees it the same way.
