# Copies that a full mirror gave up were lost with their gateway's disk

**Found by** a model that read the docs' limits.

**How it showed.** A mirror's own mail filled its store to 70%, and its ward's copies gave way. The ward then lost its disk, and the senders stayed away.

**Cause.** Copies counted against no limit, so the mirror took new mail on their room, and then had to drop them. Where a third node had room, the copy went before that node had it.

**Our wrong argument.** We held that two full disks must leave some message on one. A second model refuted that: a mirror can refuse new mail, of which nobody has been told "Saved".

**Fix.** A second copy counts against the mirror's new mail, as the copies of a silent ward already did, and only third copies give way at 70%. The mirror's letters then say that it is crowded. The ward gives its copies to the next holder with room, and takes each back from the mirror once that holder has it.

**What failed.** We first left a tenth of the store uncounted, as for a silent ward. Receipts then filled the room that texts need to pass a full store, which `texts_pass_a_store_that_absent_peoples_receipts_have_filled_too` showed.

A tester, which is a model, then found that files, which then stopped at 65%, never made a mirror crowded: it refused photos for as long as the ward's mail waited, beside an empty node. It is now also crowded for ten minutes after it has refused mail that its second copies may have kept out. `wards_copies_shut_out_mirrors_photos` shows that. The first such photo is still refused, with a time to try again.

**What was passed over.** Keeping only texts, or only a fixed tenth of the store, would have passed the test and left the loss for all beyond that.

**Tests.** `mail_outlives_its_gateways_disk_though_its_only_mirror_has_filled` in `harbor-node`, and the others of a crowded mirror in `one_disk.rs`.

**Cost.** A mirror whose wards have no other holder refuses its own residents sooner. At worst copies take 63% of its store, which leaves 12% for its own texts. Copies of files take up to 57%, which leaves 13% for its own files. Each letter to a ward has one more byte. A ward of 0.5.0 doesn't move its copies.

**A cut of the quota.** That left emergencies no room at once, so the copies gave way. While a store holds such copies, a lower quota now takes effect only as it drains. `mail_outlives_its_gateways_disk_though_its_full_mirrors_quota_is_cut` shows that.

**What is left.** Second copies still give way where emergencies have filled the store, and on a disk that is really full, which takes no write until they do. The ward then turns to its second folder, and [tells its apps](../saved-says-where.md) that one machine has their messages.
