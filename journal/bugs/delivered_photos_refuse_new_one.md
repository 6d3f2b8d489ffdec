# Delivered photos that were set aside shut out a new one

**Found by** the tester `cards`, a model.

**How it showed.** An evacuee got two photos of 2 MB at a 16 MiB shelter. His own of 6 MB was then refused for quota, though nothing waited there.

**Cause.** What is set aside gave way only after something was stored, but counted as used when the node decided whether to store it.

**Fix.** Custody keeps count of what is aside (`custody/aside.rs`), and leaves it out of how full the store is and of each mailbox's share. If a bundle then doesn't fit the files, all that is aside goes, and the next try succeeds.

**Tests.** `what_is_set_aside_shuts_out_no_file` in `node/core/tests/node/mailboxes.rs`, and the script of this name.

**Rejected.** Letting go at admission would let anyone empty it for nothing, as asking is free.

**Cost.** Up to 1 MiB more memory.
