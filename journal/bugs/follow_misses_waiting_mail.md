# `follow` sometimes collected and confirmed a text, and never printed it

Found by the tester `pocket`, a model.

**How it showed.** In 9 of 659 runs that started the app, a text that waited at the gateway was "Delivered" and not printed.

**Cause.** "Now" was the revision of the first status that the command read, and the app's link could be quicker than that.

**Fix.** A command that starts the app follows from the revision at which the store was opened.

**Test.** The script, which tries for a minute. It is a race, and showed within 7 to 82 tries.
