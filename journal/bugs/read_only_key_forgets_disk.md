# A node that could not write beside its key saved mail under its missing disk

**Found by** the tester `ledger`, a model.

**How it showed.** The key was in a read-only folder, and the data on a disk of its own. At a boot without that disk the node made a new store and said "saved". The next boot hid that mail.

**Cause.** `node.mount` could not be written, and the error was dropped.

**Fix.** The note, and the links of [mounted_while_stopped](mounted_while_stopped.md), then go to `harbor` in the user's folder for state (`daemon/src/data/outpost.rs`). A start reads both places.

**Test.** The script of this name. It sets `XDG_STATE_HOME`, so that it writes only in its own folder.

**Limit.** A node that can write nowhere but on its data disk has no way to tell a missing disk from a wiped one. It lists that while the disk is there. Refusing every empty folder would keep it from ever starting.
