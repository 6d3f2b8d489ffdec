# A new text stood above older ones

**Found by** the tester `second-look`, a model, in the fix of [forgotten_text_stands_below](forgotten_text_stands_below.md). No release has it.

**How it showed.** Ana went back from a restored laptop to her phone. What she wrote there went in above all that the laptop had written.

**Cause.** Any message of a lower series was taken for one from before the seam, but a lower series can be in use later.

**Fix.** A seam keeps its message's time of writing, by both of the app's clocks. A message goes above it only if its age shows that it is no newer. Any other stays at the end.

**Tests.** `a_new_text_in_an_old_series_stays_at_the_end` in the client's `untold.rs`, and the script of this name.
