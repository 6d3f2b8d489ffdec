# An heir forgot an evacuee when it restarted

Found by the tester `ledger`, a model.

**How it showed.** A resident's home was dead, and her heir had heard by link where she sheltered. The link was cut, and the heir restarted. An emergency for her then waited there, though the radio worked.

**Cause.** A note that came by link was kept on disk only at the home and the shelter, since neighbours would tell it again. The shelter repeats it by radio only after 30 minutes or more.

**Fix.** Each of a home's heirs keeps its residents' notes on disk. They may take half of the records that a node has for residents, so its own people still have theirs.

**Test.** `moves::an_heir_that_restarts_still_knows_where_an_evacuee_is` in `harbor-node`, and the script of this name.

**Cost.** A move is written at up to 15 more nodes, in about 140 B at each.
