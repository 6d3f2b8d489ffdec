# After the upgrade, an older CAP file undid a newer one

A lead of the tester `steward`, a model. It repeated on real processes, with 85cb530 and then this release.

**How it showed.** Release 0.3.0 issued a warning and its update, and another warning and its Cancel. After the upgrade, an older update of each replaced the newer words, and brought the cancelled warning back.

**Cause.** That release kept only a thread for each file, with no `sent` and no references. The newer file so seemed to be of another incident, and had no date to compare.

**Fix.** Such files are of one incident if they share a thread. Each was sent before the thread's latest alert was issued. A file from before that time is refused with the cause, if the thread has a file that it doesn't refer to, or is cancelled.
A date that lies in the future counts for nothing, or a clock that was fast would have true updates refused.

**Tests.** `an_older_file_undoes_nothing_that_the_last_release_issued` and the one after it, in the engine's `cap_incidents.rs`. Their memos are as 0.3.0 writes them.

**Cost.** A file that was the latest, and was sent before the old release issued its predecessor, can't be told from an older one. The alerter is asked to change that alert directly.
