# A full mirror sat on a photo whose reader was attached to it

**Found by** a tester, which is a model, on real processes.

**How it showed.** A gateway was destroyed. Its mirror, 60% full, had two of its photos. The second never reached its reader, who was attached at the mirror.

**Cause.** Files use a full store's reserve one at a time, if they can leave at once. The mirror claimed that for every copy, so the first photo, whose reader was away, kept the reserve. And unlike other bundles with no room, a mirror's copies were not shown to attached readers.

**Fix.** `Context::take_over` lets a file use the reserve only if it can leave. The others stay copies until there is room or a way. `Context::show_unstored` shows a bundle that found no room, for arrivals, orphans, spares, shadows and a mirror's copies alike.

**Tests.** `a_full_mirror_sends_on_a_photo_that_can_leave_although_an_earlier_one_must_wait` in `harbor-node`, and the script.

**Cost.** A file that waits as a copy is read from disk every 10 s, as those behind the first already were.
