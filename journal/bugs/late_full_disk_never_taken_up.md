# A full disk that is mounted late is not taken up

Found by the tester `again`, a model.

**How it showed.** A node started before its disk, which was then mounted with no free space. Its saved mail stayed undelivered, and the status still said that nothing was mounted.

**Cause.** `daemon/src/data/mod.rs` took up a folder that it couldn't write only after a timeout, and not after a wait for its mount.

**Fix.** A folder that could not be opened, for whatever reason, is worth a new start as soon as it can be read.

**Test.** The script of this name.
