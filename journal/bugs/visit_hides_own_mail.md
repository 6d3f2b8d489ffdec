# A visit on screen hid her own alarms, card and contacts

A tester, which is a model, found it. After a call to a host, a relative's emergency gave no siren, **My card** gave out the visitor's identity, and **I'm safe** said that she had no contacts.

**Cause.** The page showed one network, and every button and the siren went by that.

**Fix.** The siren counts the unseen emergencies of every network. The buttons for her card, contacts, groups and family first go back to her own. Her own list has a row for each visit's calls.

**Test.** `phones/treaty.test.js`.

**Cost and what is left.** The command `list` still needs `--visit` to show a visit's call.
