# A block from before the upgrade did not outlast a restore

**Found by** a tester, which is a model, on real processes.

**How it showed.** Ben made a backup and then blocked Ana, under 0.5.0. He upgraded, and later restored that backup. Her next text was shown.

**Cause.** The roster repeats only a block that has a stamp, and 0.5.0 made none.

**Fix.** A block or an unblock with no stamp is dated by the time that 0.5.0 kept of it.

**Test.** `a_block_that_has_no_stamp_as_0_5_0_made_it_outlasts_a_restore`.
