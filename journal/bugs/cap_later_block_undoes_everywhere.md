# Issuing a later block took back `--everywhere`

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A file went to the whole region. Issuing it again for its later block, with no flag, told everyone outside its outline of a cancellation.

**Cause.** Only an update looked at whether an outline had been overruled.

**Fix.** A file stays overruled once any valid alert that carries it says so.

**Tests.** `a_file_that_went_everywhere_does_so_again_for_its_later_block` in the engine's `tests/alerts/cap_intents.rs`, and the script, which failed without the fix.

**Cost.** None. An alert of 0.5.0 doesn't say so, and its file needs the flag again.
