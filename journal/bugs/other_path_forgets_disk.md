# Another spelling of the configuration's path voided `node.mount`

**Found by** the tester `ledger`, a model.

**How it showed.** At a boot without its disk, a node was started by a path with `..` in it. It deleted its note, and saved a text that the next boot hid.

**Cause.** The note counted only for a data folder that was spelt as when it was written.

**Fix.** Paths are resolved as far as they exist, and the note counts for any folder under its mount point.

**Test.** The script of this name.
