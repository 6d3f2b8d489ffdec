# A long alert made a node reset a sound modem

**Found by** a tester, which is a model, on real processes.

**How it showed.** A minute after its last frame, a node broadcast an alert of ten frames. It reset its modem half way, and blamed the antenna.

**Cause.** Eight frames with none heard counted as deafness, though a broadcast asks for no answer.

**Fix.** Frames within 5 s of each other count as one.

**Tests.** `a_broadcast_after_a_lull_resets_no_modem` in `harbor-modem`, which failed without the fix, and the script.

**What failed.** Nothing else was tried.

**Cost.** A deaf modem that sends seldom is found later.

**What is left.** The driver can't read frames. So 35 s of broadcasts, with no frame heard from anyone for a minute, still look like deafness.
