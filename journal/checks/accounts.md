# Checking accounts and refusals against a recount

**The problem.** Accounts are kept by increments, and the fault simulator let one small store anywhere justify every refusal for quota.

**The check.** With the kind `accounts`, each node recounts its senders' and mailboxes' accounts, what gives way, what it has inherited and its store's size, at most every 2 s. At each refusal it also counts its records afresh, and `faults/src/accounts.rs` judges that by the manual's limits. The recount shares the node's code for adding a record up, so it finds a missed or doubled step, and not a wrong rule. It takes the sum of mirrors' copies on trust.

**The pressure.** `full-stores`, `large-files` and `quotas` have dice of their own, and add residents after all others, so other seeds keep their stories. Quotas only fall and come back, as the verdict compares each store's peak with its first quota.

**What it found.** Nothing yet. Seeds 1 to 30 passed with those four kinds and `second-disks`, with 5,223 messages. Seeds 100 to 139 passed with the four and `disks`. It has not been run on 0.5.0, or on thousands of seeds.

**Tried for `second-disks`.** In the saved trial `one_disk_41` the mirror's disk is corrupted two minutes before the check fails, so we guessed that a copy had rotted unread. A mirror that read 16 pieces of each ward every 10 s mended a rotted copy in a small test, and the trial failed at the same instant. We took that out again, and the cause is still unknown.
