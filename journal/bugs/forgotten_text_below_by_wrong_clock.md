# A forgotten text stands below a newer one if a clock is a little wrong

Found by the tester `last-look`, a model.

**How it showed.** "Come to the house" lay at a gateway that was off, and its sender restored a backup and wrote "Do not come". With any of the three devices' clocks a minute or more off, the older text ended as the last line. 85cb530 has that order with right clocks too.

**Cause.** By reading: `seam_below` lifts a text only if its age shows it to be older. Where its date can't be used, that age lacks the time for which a node was off.

`forgotten_radio_text_stands_below` has the same cause with right clocks, as a text for the radio is dated only to 20 minutes. So has `slow_phone_text_above_old`, the other way round: a clock that is up to 60 s slow
dates its texts, and `seam_below` trusts that to 2 s, so new texts are lifted above older ones. 85cb530 passes that one, so [the fix that brought seams](forgotten_text_stands_below.md) made it.

**Fix.** None yet, and **it is open**.

**Test.** The three scripts, which are expected to fail.
