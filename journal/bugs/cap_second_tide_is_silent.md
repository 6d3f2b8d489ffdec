# A later block with the same words made no sound

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A file had one block for this tide and one for the next. The second came as already read.

**Cause.** [The fix for repeated words](cap_partial_cancel_sounds_again.md) compared only the file and the words.

**Fix.** The two versions must also have the same blocks in effect.

**Tests.** The script of this name.

**Cost.** None.
