# A photo that filled the disk kept out every emergency

**Found by** the tester `core`, a model.

**How it showed.** The write that failed was a 2 MB photo. No emergency then passed the gateway, and none was listed as stuck.

**Cause.** A failing store took emergencies while under 1 MiB waited for the disk, and counted the photo towards that. It also counted all that had already passed and been removed,
so any long fault ended the same way after some thousands of emergencies.

**Fix.** Emergencies may use all that the store lets wait, which is 64 MiB, and other traffic stops well short of that. While writes fail the store drops removed records from what waits.
Their receipts pass too, so a caller learns that the emergency was shown, and its copies are let go.

**Tests.** `a_photo_that_does_not_fit_the_disk_keeps_out_no_emergency_nor_its_receipt` in `node/core/tests/node/failing_disks.rs`, `what_passes_through_a_read_only_store_does_not_pile_up` in the store, and the script of this name.

**Cost.** Emergencies for absent people can now take memory up to the quota or 64 MiB, where they took 1 MiB. A sync that hangs keeps all that has passed until it ends.
