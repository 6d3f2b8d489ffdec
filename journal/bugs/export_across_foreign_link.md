# `export` took no mail from beyond a `foreign` link

**Found by** the tester `steward`, a model.

**How it showed.** With such a link up, every `export` waited 20 s, called the healthy neighbour silent, and exited with 1. Nodes behind that neighbour were neither asked nor named.

**Cause.** An export's questions travelled with link state, which doesn't cross a `foreign` link. For the same reason the asking node knew of nobody behind it.

**Fix.** Those questions now cross while the far end is heard. The asker first asks each such far end whom it reaches. The node in the middle may reorder or repeat, so an answer's pieces are taken in any order, and an old question is ignored.

**Rejected.** Sending link state across too. It counts on a link that loses nothing and delays little.

**Test.** The script of this name.

**Cost.** One more round trip for each `foreign` link, or 20 s if its far end has just fallen silent.
