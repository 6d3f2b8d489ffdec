# `list` left out a conversation that moved while it was printing

Found by the tester `handset`, a model.

**How it showed.** With 210 conversations and a slow reader, the last got an emergency between two pages. It was never printed, another was printed twice, and the exit code was 0.

**Cause.** Pages were read by offset, in an order that each message changes. `calls` reads by id, and is sound.

**Fix.** `list` asks for all conversations in one command.

**Test.** The script of this name.

**Cost.** The app does nothing else while it describes them.
