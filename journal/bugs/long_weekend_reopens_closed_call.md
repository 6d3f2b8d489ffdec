# A dispatcher who was back after four days passed on a closed call

Found by the tester `handset`, a model. 85cb530 passes, as only the dispatcher who got a call passed it on.

**How it showed.** Dev stopped his app just after a call had come, and Maria closed it. Four days later it was new for him, and at once at the next desk. He also lacked a call that had come meanwhile and was still open.

**Cause.** Her marks expired in his mailbox after 72 hours, and only a restore made an app ask what it had missed.

**Fix.** Marks between dispatchers last 14 days, so he has them although no colleague is running. An app that was closed for 72 hours also catches up as a restored one does.
Passing on no call that old was rejected, as a gateway and a desk that were both off for days may hold a live one.

**Tests.** The script, and the two tests of `a_colleague_who_is_back_after_days` in the engine's `calls/closes.rs`.

**Cost.** A mark for an absent dispatcher is kept, and repaired, for 14 days and not 3. After a longer absence the call is new for him, and may go on, until a colleague's app answers.
