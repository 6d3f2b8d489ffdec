# Questions after a call went every 140 s for a day

**Found by** the fault simulator, with seed 800899, in which a receipt came after 27 hours.

**How it showed.** A caller's gateway asked after her untaken call 562 times, on a channel at 1% duty, and other mail got little of the air.

**Cause.** She was the dispatcher of her own desk, whose home was dead. Its heir didn't know the call, so each question sent it to her again, and she answered. A word that passes for a caller made her gateway forget her list, and with it the ages by which questions grow rarer. Her app then listed the call as new.

**Fix.** Such a word now only stops the questions until she lists the call again. Its times stay. Callers whose calls are all answered give way when the table is full.

**Test.** `questions_after_a_call_grow_rarer_though_each_is_answered`. Without the fix one bundle came to one node 484 times in 12 hours.
