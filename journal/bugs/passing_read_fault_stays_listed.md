# A read fault that had passed stayed listed

**Found by** the tester `ledger`, a model.

**How it showed.** A gateway's reads failed for a few seconds. The photo was then delivered and its file deleted, and `status` listed `store_files` until a restart.

**Cause.** Any failed read raised the problem that is meant for damage found at a start, and nothing cleared that.

**Fix.** The node keeps the ranges that it has failed to read (`data/read_faults.rs`). The problem is over when each has been read, punched out or deleted with its file.

**Tests.** `a_fault_is_listed_until_all_that_failed_is_read_or_gone` beside that code, and the script of this name.

**Not changed.** What a start could not read stays listed for that run, as the store has gone on without it.
