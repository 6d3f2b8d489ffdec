# On a full disk, another program can take the node's reserve

Found by the tester `again`, a model, in [the fix of ageing on a full disk](full_disk_stops_ageing.md). **It is open,** and no fix has been tried.

**How it showed.** Beside a program that retried its writes every millisecond, a node with 0.4 MB live in 8 MB stopped saving for good.

**Cause.** By reading, each reading of the store's clock frees the whole reserve for a moment (`rescue.rs`).

**Test.** The script, which is expected to fail.
