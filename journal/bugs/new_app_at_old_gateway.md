# An updated app could not use a gateway that was not, and didn't say why

Found by the tester `readers`, a model. No release had it.

**How it showed.** With one saved photo in its outbox, a new app lost its link to a gateway of 0.3.0 at every attachment, and said that none was in reach.

**Cause.** Several fixes added packets to the app's link, and none raised its version.

**Fix.** The link is at version 4, so both ends name the other's version, and the app keeps its mail. The scripts' bare app follows.

**Test.** The link's tests of another version. The tester's script needs the earlier release's program, so it is not among the others.

**Cost.** Apps and nodes must be updated together.
