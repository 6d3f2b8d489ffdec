# A file on the radio started again after a restart, or after another file

**Found by** the model that fixed [`radio_file_starts_again`](radio_file_starts_again.md), as what that left.

**How it showed.** A file that needed 100 s of air never crossed while either node restarted each 70 s. One that was given up also lost its progress if another of its lane went first, or a new plan came.

**Cause.** The receiver had one unfinished batch in each lane, and both ends had theirs only in memory.

**Fix.** The receiver sets a displaced part aside under its nonce, and a poll that names it brings it back. The sender keeps only a batch's table and nonce, from which it makes the same batch again, so its shelf no longer takes 9 MiB.
Both write what they have to `spare/radio-remnants`, at most every 30 s. The frames are unchanged, and the batch's tag still covers all of it.

**A loss that we avoided.** The sender's file can be stale: the batch has ended, the bundle has come back, and the neighbour still remembers saying "stored". Both would then let go. So if the first answer to a restored batch is not a partial one, the bundle is sealed anew.

**Rejected.** Sending a file as many small batches with a resumable offset, as IP links do. It is the cleaner design, but changes the frames and the cost of every file.

**Tests.** `a_file_crosses_although_either_node_or_both_restart_every_70_s`, `a_file_goes_on_after_others_of_its_lane_have_gone_first` and `an_answer_to_an_earlier_handover_releases_no_restored_file` in `carriers/radio/tests/radio/files.rs`, and the script.

**Cost.** A new file on the disk, of version 1. A resumed batch begins with a poll. A crash loses up to 30 s of progress, and the time that a receiver was off is not added to the file's age.
Someone who has recorded a batch's answers could replay them to a sender in that stale state, which loses one copy that its origin repairs.
