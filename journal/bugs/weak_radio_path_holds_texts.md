# A weak radio path held a text

**Found by** the tester `carriers`, a model.

**How it showed.** One way of a path passed only short frames. A text never went round it while an emergency came every 30 s.

**Cause.** Each emergency took the contact down, which gave the text back and ended its count of stalls. Texts then yield for some 25 s to the emergency and its receipt. A probe is short and goes before texts, so the contact was always up again before the text had left by the other way.

**Fix.** A contact that goes down again with nothing carried in between waits 8 s for its probe, and from then on a minute. Any progress of a batch, or a hello, ends that.

**Tests.** `a_way_that_passes_only_short_frames_stays_down_for_longer_each_time` in `carriers/radio/tests/radio/files.rs`, and the script of this name.

**Tried.** Lengthening only the usual back-off failed the script. The neighbour is heard all along, which divides that by eight.

**Cost.** After three such falls, a path that is really back is found up to 90 s late.
