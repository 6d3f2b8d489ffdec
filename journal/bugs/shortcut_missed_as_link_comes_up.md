# Mail went on by air although a link had just come up to its reader

**Found by** the fault simulator's kind `waits`, with seed 303034.

**How it showed.** A text took 150 s by radio to her home and back, while she was one Wi-Fi link away.

**Cause.** The link brought her note before it counted as a way, and only the note made a node look for a shortcut.

**Fix.** A change of routes looks for such a reader too, as [a wider fix](air_queue_misses_near_reader.md) has it.

**Test.** `mail_that_waits_for_the_air_reaches_a_reader_whom_a_link_reaches` in `harbor-faults`, with its late link.

**What failed.** A first fix was undone, as trial 51007570 then took 16.7 hours. That was [the dice](scarce_channel_spent_on_repeats.md).
