# A block that took effect later never warned its area

Found by the tester `shifts`, a model. No release had it.

**How it showed.** When the file was issued again, the command failed, and then said that it had been issued.

**Cause.** The late block took the first block's thread, which that block then took back.

**Fix.** A part takes over only a thread that shares a node with it, and a file's own threads are never taken for forgotten ones.

**Test.** The script.
