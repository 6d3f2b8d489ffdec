# A repeated need replaced a check-in that had words

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0.

**How it showed.** A restored relative never got "We are at the school", after he had pressed a bare "I'm safe".

**Cause.** His app repeated an old need with that press. The repeat had words, and so could replace other words.

**Fix.** A repeat is marked as one, and replaces no words but those of the needs that are repeated.

**Cost.** Four bytes on each repeat.

**Tests.** `a_repeated_need_replaces_no_words`, and the script of this name.
