# A cancellation for the north ended the south's warning

**Found by** a later tester, which is a model, on real processes.

**How it showed.** The south still had the first warning, as its block was for later. A cancellation that drew only the north ended that too.

**Cause.** [Alerters now see that warning](cap_waiting_warning_cannot_be_ended.md), and by the files alone an update had replaced it everywhere.

**Fix.** A cancellation leaves it wherever that update's words are still due.

**Tests.** The script of this name.

**Cost.** None.
