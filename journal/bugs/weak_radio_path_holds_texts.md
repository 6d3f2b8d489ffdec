# A weak radio path held a text

**Found by** the tester `carriers`, a model.

**How it showed.** One way of a path passed only short frames. A text never went round it while an emergency came every 30 s.

**Cause.** Each emergency took the contact down, which gave the text back and ended its count of stalls. A probe is short, so the contact was up again a second later, before the text had left by the other way.

**Fix.** A contact that goes down again with nothing carried in between waits 8 times as long for its probe, and then 64 times. Any progress of a batch, or a hello, ends that.

**Tests.** `a_way_that_passes_only_short_frames_stays_down_for_longer_each_time` in `carriers/radio/tests/radio/files.rs`, and the script of this name.

**Cost.** After three such falls, a path that is really back is found up to 96 s late, or 12 s if the neighbour is heard.
