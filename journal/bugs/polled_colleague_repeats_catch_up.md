# A polled colleague sends a restored dispatcher every call again

Found by the tester `switchboard`, a model. 85cb530 had no catching up.

**How it showed.** Maria restored a backup, attached for 3 s, and closed her app. A script polled her colleague's `calls` every 5 s. With 40 closed calls, the gateway held 362, 563 and 803 bundles after one, two and three minutes. Nothing was lost.

**Cause.** By reading: only her app can read the acknowledgement, so her node repeats her request whenever the colleague attaches. Each shared call seals its age, and so is a new letter.

**Fix.** None has been tried, and **it is open**. A letter's row could be keyed by its call and its dispatcher, so that one which is unacknowledged is not sealed again. Acknowledgements find it by its proof, and would need another way.

**Test.** The script, which is expected to fail.
