# Mail from a block was not folded after a restore on a fast clock

**Found by** a tester, which is a model, on real processes.

**How it showed.** A phone was an hour fast when it was restored, and its roster was slow. A text from a contact who had been blocked after the backup was shown, and not folded when the roster came.

**Cause.** The engine's store told the lines since the restore by the device's clock.

**Fix.** It notes the id of the last line at the restore. A device that is still wrong also dates the text outside the block, so the block's span is given by its gateway's clock too.

**Tests.** The script of this name, and `it_is_folded_whatever_the_restored_devices_clock_says`.

**Cost.** The app's database has version 9.

**Found beside it**, by a model that read the code: the count of what a restored block had discarded was never cleared. After an unblock and a new block, the roster so lacked what that one discarded, and another restore showed it. Each block and unblock now clears the count. The test is `what_a_new_block_discards_stays_away_though_an_earlier_one_was_brought_back`.
