# A walk-up phone's own test for room ended its page

Found by the tester `pocket`, a model. The phones' test of a full Firefox failed in the same way on a busy machine.

**How it showed.** With 12 MB free and a photo waiting, the page said within two minutes that its data was erased, or refused every write.

**Cause.** It tests for room by writing 24 MiB, which takes the disk's last byte for a moment. A write of the database's own then failed, and Chromium closed it. Firefox gives the room back late, so the next save failed, and the store was taken to be unwritable.

**Fix.** As in [walk_up_on_full_storage](walk_up_on_full_storage.md). And a failed save is made again once a small write goes through.

**Test.** The script.
