# A restored caller could not open replies under a key that she had missed

Found by a tester, which is a model.

**How it showed.** Two dispatchers had left the list since her backup, and her call was made between the two.

**Cause.** Her app knew only the backup's key for calls and the present one.

**Fix.** The desk names the keys of her calls, and her app asks for its ticket under each. That question has no name, as a dispatcher who has gone can read it. Sealing her calls again under the new key was rejected, as a desk can't tell her from another app with her mailbox.

**Test.** `checks/bugs/calls/restored_caller_deaf_to_replies.py`. The engine's test `a_restored_caller_regains_a_call_under_a_key_that_her_backup_never_had` passes without the fix too, so it does not show this bug.
