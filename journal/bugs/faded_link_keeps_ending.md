# A link that had faded kept ending under a photo

**Found** as a lead by a tester, a model, and then shown with the script.

**How it showed.** A link of 10 Mbit/s faded to 30 kbit/s. While 400 KB crossed, the session ended nine times, and each time the region's routes changed.

**Cause.** Each session wrote the plan's whole window of 137 KB. That filled the line's queue for 20 s, TCP's acknowledgements of the peer's heartbeats waited in it, and the link seemed silent. [A late mark](long_link_stalls_under_photo.md) ended others.

**Fix.** After a session that ended with a file under way, the next allows files 2 KiB, and more only while a piece's answer is within 400 ms of the quickest (`session/ramp.rs`). The script then sees one end, in four runs of four.

**Rejected.** Shrinking the window at every late answer. A slow disk makes answers late too, and would have cut its link to 2 KiB for each sync.

**Tests.** `after_a_session_that_ended_under_a_photo_the_next_sends_only_what_the_line_takes` in `carriers/stream/tests/link/fading.rs`, and the script.

**Cost.** A photo that resumes takes some round trips to reach its speed, as TCP does anyway. The session in which the fade begins may still end.

**Second fix.** With many copies of the script at once, sessions ended from one to five times, and 9 of 52 runs passed the script's limit of three. The allowance never shrank, and the later ends came after 45 s, when it had grown.
A late answer now takes half of its piece off the allowance, only in a session that began small. All 16 runs then saw one end, and took as long as before.
