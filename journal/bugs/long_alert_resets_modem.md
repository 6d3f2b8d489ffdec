# A long alert made a node reset a sound modem

**Found by** a tester, which is a model, on real processes.

**How it showed.** A minute after its last frame, a node broadcast an alert of ten frames. It reset its modem half way, and blamed the antenna.

**Cause.** Eight frames with none heard counted as deafness, though a broadcast asks for no answer.

**Fix.** Nearly full frames no longer count. They are mostly pieces, and a node that gets no answers soon sends short probes.

**Tests.** `a_long_broadcast_resets_no_modem` in `harbor-modem`, and the script.

**What failed.** We first counted frames within 5 s of each other as one. A tester found that a deaf modem with mail was then reset after 58 to 134 s, not 52 to 65.

**Cost.** None is known.
