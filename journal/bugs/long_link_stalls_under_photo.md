# A link with seconds of delay kept ending while a photo crossed

**Found by** the tester `ferries`, a model.

**How it showed.** With 3 to 10 s of planned delay, the receiver ended each session as stalled while pieces still came. At 5 s, 768 KB had not crossed after 400 s.

**Cause.** The receiver had sent some news, and the mark for that queued behind the sender's whole window. TCP takes many round trips to reach the planned rate, so the mark was over 30 s late.

**Fix.** The 30 s count from the peer's last sealed transfer that takes room in its window. A node with a hung disk may keep sending those, so it now ends the session itself, once an arrival has held its answers back for 35 s.

**Tests.** `an_answer_that_queues_behind_a_photo_is_no_stall` and `a_hung_disk_ends_the_session_although_its_node_keeps_talking` in `carriers/stream/tests/link/fading.rs`, and the script, which now also waits for the photo.

**Cost.** A hung disk is found 5 s later if its node keeps talking.
