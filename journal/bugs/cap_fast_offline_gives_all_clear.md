# A fast laptop with no gateway issued only a file's all-clear

Found by the tester `closing`, a model. An attempt at [another bug](cap_offline_sounds_ended_words.md) made it.

**How it showed.** A file said "Leave now" for 45 minutes, and "You may return" from then on. From a laptop that was an hour fast, residents got only the second.

**Cause.** One clock that nothing bore out dropped a block that was in force at `sent`.

**Fix.** That attempt was undone.

**Test.** The script.

**Cost.** The other bug is open again.
