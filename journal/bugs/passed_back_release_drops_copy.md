# A release that is passed back drops the first gateway's copy

Found by the tester `closing`, a model. 85cb530 loses the text too.

**How it showed.** A text was saved at the quay, and reached its absent recipient's home. Its sender restored a backup there, and closed her app. The quay then held no bundle. The home was lost, and the recipient got nothing at the quay.

**Cause.** The home saved the replacement, and passed the old envelope's release back to the quay, which had no replacement.

**Fix.** None has been tried, and **it is open**. A release could say that it is only for a replacement, and then not be passed back. That changes the app's link.

**Test.** The script, which is expected to fail.

**Since closed,** by a fix or a proof. See [conversation-log](../conversation-log.md).
