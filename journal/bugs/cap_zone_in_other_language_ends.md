# A cancellation for a translation's one place ended all

**Found by** a later tester, which is a model, on real processes.

**How it showed.** An order's first block was a translation for one of its two places. A Cancel for that place ended it everywhere.

**Cause.** A warning's names were those of its first language.

**Fix.** They are those of the language that has the most.

**Tests.** The script of this name, which failed without the fix.

**Cost.** None. If each language has other places, and as many, the first still counts alone, as nothing tells another place from a translated name.
