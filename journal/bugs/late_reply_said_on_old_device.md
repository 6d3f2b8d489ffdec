# A late reply to a call made after a restore was said to be on the old device

Found by the tester `switchboard`, a model. [An earlier fix](restored_caller_awaits_read_reply.md) made it.

**How it showed.** Ana restored a backup, and only then made her first call. A reply that had been overtaken was marked as perhaps being on her old device, which never had the call.

**Cause.** Every such line was `elsewhere` for 72 hours after a restore.

**Fix.** It is pending if all her calls were written after the restore.

**Test.** The script.

**Cost.** None. With an older call in her history, the line is still `elsewhere` in those hours, as a reply doesn't say which call the overtaken one was for.
