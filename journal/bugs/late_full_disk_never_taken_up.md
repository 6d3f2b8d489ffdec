# A full disk that is mounted late is not taken up

Found by the tester `again`, a model. **It is open,** and no fix has been tried.

**How it showed.** A node started before its disk, which was then mounted with no free space. Its saved mail stayed undelivered, and the status still said that nothing was mounted.

**Cause.** By reading, `daemon/src/data/mod.rs` takes up a folder that it can't write only after a timeout, and not after a wait for its mount.

**Test.** The script, which is expected to fail.
