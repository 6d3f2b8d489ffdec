# A restored member awaited posts that she had read

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Three posts of someone who first wrote after her backup were "still on their way".

**Cause.** Her restored app began the conversation with its query, and so took it for one that no earlier device had.

**Fix.** A conversation that is begun from a backup's list may have had an earlier life.

**Tests.** The script of this name.
