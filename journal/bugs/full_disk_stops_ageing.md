# On a disk that was really full, restarts stopped mail from ageing

**Found by** the tester `cards`, a model.

**How it showed.** A disk was full of photos for someone absent, and the node restarted every 48 hours. After 144 hours it held the same photos, and saved nothing.

**Cause.** The clock's reading waited in the log behind a photo that didn't fit.

**Fix.** A jotted record now passes what waits, as a rescue's copies do: in a file of its own, paid for by the reserve, which gets the last such file back. The reserve used to be all or nothing, so
one borrowed block would have cost it all. It now takes what there is, down to half.

**Tests.** `a_jotted_record_passes_what_does_not_fit_and_uses_up_no_room` in `node/store/tests/store/failing.rs`, and the script of this name. The store's random trials passed 4,000 seeds with short replacements jotted.

**Cost.** A sync for each reading while the disk is full.
