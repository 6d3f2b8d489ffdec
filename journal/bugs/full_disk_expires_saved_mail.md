# A saved photo expired after a full disk and a restart

**Found by** the tester `core`, a model.

**How it showed.** A gateway that had run for four days was restarted with no mail, and saved a photo. Its disk filled, and after the next restart the photo was dropped as expired.

**Cause.** The store's clock resumed from the newest live bundle. With none it fell back to zero, so the photo was stamped four days before records that had been removed.
A full disk deletes dead files without a census, which brought one of those back, and the clock leapt to its time.

**Fix.** The clock has a record of its own (`custody/timekeeping.rs`), written with each sync that stores a bundle. A start resumes from that record and from no bundle's.
A record that comes back can now age nothing but itself. If damage leaves two readings, the lower counts. A store from an earlier release has none, and resumes once from the last bundle in its log.

**Test.** `a_removed_record_that_comes_back_ages_no_other` in `node/core/tests/node/clock.rs`, and the script of this name.

**Rejected.** Resuming from the newest of all records, removed ones too, still falls back once compaction has deleted them. Trusting bundles up to a minute past the last reading would need fewer
writes, but lets a stray record age all others by that minute.

**Cost.** 21 bytes of log for each sync that stores a bundle, and a new type of record.
