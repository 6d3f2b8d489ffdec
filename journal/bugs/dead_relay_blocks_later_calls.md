# A radio relay that dies with a desk's note stops later calls from moving there

Found by a tester, which is a model. 0.5.0 has it too.

**How it showed.** One of two relays lost power while it held a move. At 1% duty the next desk had neither that call nor a later one after 35 minutes, while emergency texts crossed.

**Cause.** One note is under way at a time, and it is repeated after up to 12 hours. Only the loss of the gateway itself brings that forward.

**Fix.** None yet.

**Test.** The script, which is expected to fail.

**What failed.** Repeating the note when the router's `last_loss` for that gateway changes. The script still failed, perhaps as that looks only along the present way, which no longer has the dead relay. It also took trial 51007570 from 13.8 to 17.8 hours. Remembering the way that each note took has not been tried.
