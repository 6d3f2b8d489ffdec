# An update or a cancellation for one shore erased the other's warning

Also `cap_cancel_for_part`. Found by `reports`, a model that tried other projects' public bug reports.

**How it showed.** An office split one warning into an update for each shore, both referring to the first. The second update replaced the first. A cancellation for the south ended the north's warning too.

**Cause.** The app remembered only a thread for each file's name, so any reference acted on all that the thread had since become.

**Fix.** The app keeps a record of each message, and works out for each node which of them still stand (`engine/cap/history.rs`). A message replaces those that it refers to. It replaces an earlier sibling only where both speak of the same place. A cancellation that draws a part of an alert's area narrows the alert. Every check comes before the first signature.

**Test.** Both scripts.

**Cost.** The memos have a second version, and those of the first are still read. A tool that refers only to the first message, and changes both an area's name and its outline, leaves its earlier update in force. The command says so, as a needless warning is the lesser harm.
