# A photo that did not fit the disk stopped everybody's texts

**Found by** the tester `ledger`, a model.

**How it showed.** A disk had 4 MB free, and a photo of 6 MB came for somebody who was away. No text was saved for as long as the node held it.

**Cause.** The log is written in order, and nothing gave up a record that had never been acknowledged.

**Fix.** `core/src/custody/misfits.rs`. After 10 s of failing, with no waste left to free and room for texts, the node gives up its files that are not yet durable. The neighbour is told "full", or the app to submit again.
From then on a file is taken only if the disk has room for it. A copy of an acknowledged bundle is never given up, nor one from an orphaned log.

**Rejected.** Asking the disk before every file. Only a write that fails makes the store free its waste, so a disk full of waste would refuse files for good.

**Tests.** The script of this name, and `a_photo_that_does_not_fit_the_disk_is_left_with_its_bringer_and_texts_are_saved` in `harbor-node`.

**Cost.** Texts wait 10 to 15 s, once after each start. A neighbour's other bundles that waited with the file are handed over again.
