# A block on a wrong clock folded lines that the backup had

**Found by** a tester, which is a model, on real processes. [The folding after a slow roster](restore_elsewhere_shows_blocked_mail.md) had brought it.

**How it showed.** Ana's clock fell a day behind after her backup, and she blocked and unblocked Ben. After a restore, all that he had written that day was folded, and **Family** lacked his request.

**Cause.** The roster's times were held against every line, and not only those that had come since the restore.

**Fix.** Only those are folded.

**Test.** The script of this name.
