# A send to several failed, and had gone to some

**Found** by the tester `apps`, a model.

**How it showed.** `send --to A --to B` failed for B, a caller who can take only 199 bytes, after it had queued the text for A. It printed only the error, so a script tried again, and A got each try.

**Cause.** The command returned at the first error, without printing the messages that had gone.

**Fix.** A recipient who fails stops no other. The command names them, prints each message that went, and exits with 1. Checking every recipient first would not be enough, as the device can fill between two of them.

**Test.** `checks/bugs/marks/send_to_several_half_done.py`, as the fault is in the command's own process.
