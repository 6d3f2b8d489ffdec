# "Bill" spelt with the Cyrillic palochka got no warning

Found by the tester `second`, a model.

**How it showed.** So did a name with the letter for a dental click, or with a zero for a small o.

**Cause.** The short table of [look-alikes](look_alike_capital_i.md) lacked them.

**Fix.** They are in it. Unicode's whole table would add too much to a phone's first load, so rarer letters may still pass.

**Test.** The script.
