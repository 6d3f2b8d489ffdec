# A returning sender made her gateway drop the only copy that could be reached

Found by the tester `gate`, a model. 85cb530 passes. Releases that are said again made it, and [saying them on a return](missed_release_refuses_texts.md) widened it.

**How it showed.** A video was saved at its recipient's own gateway. Its sender restored a backup at a shelter that was cut off, which saved it again in a new envelope, and was then lost. She passed her home's Wi-Fi for 15 s, too short for an upload. The gateway dropped its copy, and the video never came.

**Cause.** The old envelope was released for good once any node had saved the new one, and that release was said again at other nodes.

**Fix.** A message's old envelope is released by the app at each node only when that node has saved the replacement, or once the message is settled. [Nodes still pass that release back](passed_back_release_drops_copy.md).

**Test.** The script.

**Cost.** A few bytes more at each attachment while such a message is unconfirmed. A gateway with no room for both envelopes keeps the old one.
