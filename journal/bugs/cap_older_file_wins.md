# An older CAP file replaced a newer one

Also `cap_same_identifier`. Found by `reports` and the tester `desk`, which are models.

**How it showed.** Files that were opened out of order left "stay at home" in place of "leave now", or revived a cancelled alert. A later file with the same identifier was called issued.

**Cause.** `sent` was never read, and a file that changed nothing left no trace.

**Fix.** A message is named by its sender, identifier and `sent`, and [the history](cap_update_splits_area.md) doesn't depend on the order of opening. One that a later file has replaced is refused with that cause. An update or a cancellation is remembered even if there was nothing to end. The same name with other words is refused.

**Test.** Both scripts.

**Cost.** A file with no `sent`, which CAP requires, is now refused.
