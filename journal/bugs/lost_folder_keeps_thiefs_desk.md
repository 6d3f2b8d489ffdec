# Following "If the key is lost" kept a thief's dispatcher

**Found by** a tester, which is a model, on real processes.

**How it showed.** With no backup, an operator copied a node's plan into a new folder and ran `replace-key --spare`. A thief's dispatcher stayed listed, under a warning, and read calls.

**Cause.** The spare key's list applied only with `--overrule`, which that section of the manual doesn't mention.

**Fix.** The command overrules by itself if the folder has no plan of its own, and the copied one has a key that the spare doesn't list.

**Tests.** The script.

**Cost.** An operator who has added nodes since making the spare key must name them with `--keep`, as the manual already said, and renew her treaties.
