# An evacuee's order vanished with no word of its cancellation

**Found by** a tester, which is a model. She had both shores' orders, which shared a line after a cut. [The readers' rule for incidents](../incidents-by-readers.md) caused it.

**Cause.** The other shore's order was taken to succeed the cancelled one, as it warned her too.

**Fix.** An alert succeeds another only if both are for the same one of her nodes.

**Test.** The script of this name.
