# Nodes that were cut off with a dead home had no heir

Found by the tester `ledger`, a model.

**How it showed.** A valley's mast died, and one of its residents walked to the next radio node. An emergency for her from a third never left, though the two heard each other. With 3 gateways in the plan, and not 16, it took 5 s.

**Cause.** A home had at most 15 heirs, and in a large region all are gateways. With none in reach, the shelter told nobody where she was, and the sender had nowhere to send.

**Fix.** Past that list, any node that has a route will do, in the order that small regions already use (`Plan::first_heir`).

**Test.** `a_valley_that_is_cut_off_from_every_listed_heir_has_one_of_its_own` in the fault simulator's `silent_cut.rs`.

**Cost.** In such a pocket, mail for outsiders gathers at one node by radio, where it waited at its origin.
