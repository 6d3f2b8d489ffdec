# A CAP block that took effect over a day after the first had ended could not be issued

Found by the tester `siren`, a model. 85cb530 has no such second issue.

**How it showed.** The command said to issue a file again in 30 hours, for its second block. It then exited with 1, "it has been issued already, and that alert has ended".

**Cause.** An ended alert is listed for a day, and a file whose alert was no longer listed was refused before its blocks were counted.

**Fix.** It is refused only if no further block has taken effect.

**Test.** The script.

**Cost.** None.
