# An empty ferry never took a video that had been admitted

**Found by** a tester, which is a model, on real processes.

**How it showed.** A video of 8 MB was saved, and a ferry with 12 MiB refused it at every call.

**Cause.** Routes count on 85% of a relay's store. Past 55% a relay took a file only if it could leave at once, and a ferry's links are never up together.

**Fix.** A file that is too large to wait in the store may wait for a closed window at a node that has several, as bulk may for the radio. The first version caused [ferry_video_closes_relay](ferry_video_closes_relay.md).

**Tests.** `ferries.rs` in `harbor-faults`, and the script.

**Cost.** Such a file holds that room until the next call.
