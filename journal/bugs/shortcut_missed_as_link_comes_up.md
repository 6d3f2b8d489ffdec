# Mail went on by air although a link had just come up to its reader

**Found by** the fault simulator's kind `waits`, with seed 303034.

**How it showed.** A text took 150 s by radio to her home and back, while she was one Wi-Fi link away.

**Cause.** The link brought her note before it counted as a way, and only the note made a node look for a shortcut.

**It is open.** We had a change of routes look for a shortcut too, which cured this trial. With that, trial 51007570 took 16.7 hours, where its test allows 16, so the fix was undone. Nobody has traced why. That trial moves by hours with any change, so chance may be the cause.

**Test.** None shows it. The shrunk trial, 303034, now passes without the fix, as other fixes have changed its history. So does a story of three nodes.
