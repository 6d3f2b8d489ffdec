# A block that was not yet in effect sounded at once

Found by the tester `sirens`, a model.

**How it showed.** A file warned the north now, and the south in 12 hours. The south was told to leave at once.

**Cause.** Only the earliest `effective` of a file was checked.

**Fix.** Such a block is left out, and the command says when to issue the file again. It then counts as new.

**Test.** The script.

**Cost.** The second issue sounds again for the blocks that were already in effect.
