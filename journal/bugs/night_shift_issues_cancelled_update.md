# A skipped update was issued after a colleague's all-clear

**Found by** a tester, which is a model. An alerter whose app never had the warning issued an update that a Cancel had named. A Cancel that only narrowed an alert reached no colleague either.

**Cause.** An app guessed a colleague's Cancel's area from the warning that it had ended, and a narrowed alert said nothing of the Cancel.

**Fix.** Each alert [tells of the files that its signer has opened](../incidents-by-readers.md), with their areas.

**Test.** The script of this name. See also `a_colleague_hears_of_a_cancel_that_only_narrows_an_alert`.
