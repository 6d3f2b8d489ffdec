# Every file was refused if its ferry was over three days away

**Found by** a tester, which is a model, on real processes.

**How it showed.** Messages lived 14 days, and a photo of 20 kB was "too large".

**Cause.** Admission compared the wait with the lifetime's pace, which is at most 72 hours.

**Fix.** It uses the lifetime. The air keeps its own limit of 30 minutes.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.
