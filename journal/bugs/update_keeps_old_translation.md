# An update went out with its old translation unseen

A tester, which is a model, found it. An update of only the English went with the old Spanish, and the confirmation showed neither. A cancelled drill lost its label.

**Cause.** The confirmation named only the kind and the area. A card's title went by its state before its kind.

**Fix.** The confirmation quotes each text, and marks one that is unchanged. The title of an ended drill says that it is one.

**Test.** `browser/alerts.test.js`, in the steps of the update and the drill.
