# A backup keeps a close that a colleague's take has undone

Found by the tester `switchboard`, a model, in a random run of marks and restores. [The fix for her own undoing](backup_keeps_undone_close.md) leaves this case.

**How it showed.** Maria closed a call, attached twice, and made a backup. Dev took the call over, and closed his app. After her restore it was closed in her queue, though it was open with him. His running app puts her right.

**Cause.** By reading: her app says no more of a call after two attachments, and her gateway then mails only the calls that she holds or left untaken.

**Fix.** None has been tried, and **it is open**. At `NoMore`, the gateway could remind her of each kept outcome whose call is held as another's.

**Test.** The script, which is expected to fail.
