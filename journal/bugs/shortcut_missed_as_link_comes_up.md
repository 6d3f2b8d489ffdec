# Mail went on by air although a link had just come up to its reader

**Found by** the fault simulator's kind `waits`, with seed 303034.

**How it showed.** A text took 150 s by radio to her home and back, while she was one Wi-Fi link away.

**Cause.** The link brought her note before it counted as a way, and only the note made a node look for a shortcut.

**Fix.** A change of routes does so too, once for each bundle.

**Tests.** `mail_that_waits_for_the_air_takes_a_link_that_has_just_brought_word_of_its_reader` in `harbor-faults`.

**What failed.** A story of three nodes passed without the fix, so the test plays the shrunk trial.

**Cost.** At most one more spare by IP.
