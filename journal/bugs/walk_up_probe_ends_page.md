# A walk-up phone's own test for room ended its page

Found by the tester `pocket`, a model. The phones' test of a full Firefox failed in the same way on a busy machine.

**How it showed.** With 12 MB free and a photo waiting, the page said within two minutes that its data was erased, or refused every write.

**Cause.** It tests for room by writing 24 MiB, which takes the disk's last byte for a moment. A write of the database's own then failed, and Chromium closed it. Firefox gives the room back late, so the next save failed, and the store was taken to be unwritable.

**Fix.** As in [walk_up_on_full_storage](walk_up_on_full_storage.md). And a failed save is made again once a small write goes through.

**Test.** The script.

**It came back, seldom.** The script failed once in a full run, and passed 20 times side by side. Chromium had really erased the store, as its room was free afterwards. With a test for room every 0.4 s in place of 10, it failed 4 of 8 runs.
Our guess is that a save which follows a failed test at once meets a disk with no byte left. Now each write waits for the one before, and for half a second after one that failed. With that, the hastened build passed 24 of 24.
That rest also halves its number of tests, and nothing bounds how late Chromium gives the room back, so this lowers the risk and doesn't prove it gone. A write on a phone that is short of room can wait half a second more.
