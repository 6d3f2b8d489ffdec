# One photo in the outbox spent a full device's reserve

**Found by** the tester `clients`, a model. It is also `full_device_waiting_photo`.

**How it showed.** A device filled up while a photo waited for a gateway, or for its receipt. No emergency could be sent after that.

**Cause.** Sealing a photo stored its envelope, a second copy. Its receipt deleted both copies, and overwriting them takes a journal of their size. Either write failed, the engine spent the whole reserve on it, and the same write came back with every attachment.

**Fix.** No write that the app makes by itself is large any more.

- A body of 512 bytes or more keeps its key and header in place of its envelope, which is made again when it is submitted. Sealing is deterministic, and the key opens only the body that lies beside it. This also covers sealing anew after a restore.
- A transaction that fails for room is tried again without overwriting the pages that it frees. They are then filled with zeros in a transaction of their own, which needs almost no journal, as SQLite doesn't journal a free page that it takes up. A row remembers that this is owed. A walk-up phone waits with it until there is room, as IndexedDB counts rewritten blocks anew.

Holding the photo back until there is room was the first idea. Later texts would have overtaken it, and its receipt is what frees its room.

**Test.** `a_waiting_photo_is_sealed_and_receipted_on_a_full_device`, in `crates/resident/desktop/tests/app/full_device.rs`.

**Cost.** A photo with no receipt is encrypted again at each attachment. It takes a third less room meanwhile. The client's records have a new table, and envelopes that are already stored are still used.
