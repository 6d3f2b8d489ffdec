# After `--renumber`, a node said for an hour that another machine had its key

Found by the tester `steward`, a model.

**How it showed.** A neighbour that was off sent under its old number, which was now this node's. The node advised revoking its own key. So did that neighbour, until it had the plan.

**Cause.** A frame names its sender by place on the channel, and a place was taken for a key.

**Fix.** A frame under a node's own number now only makes it send a proof: ten bytes with a tag that only its own key yields. A machine that can check that tag has the key. It raises the alarm, and answers with its own proof.

**Tests.** `neither_a_neighbour_with_other_numbers_nor_an_echo_is_taken_for_such_a_machine` in `carriers/radio/tests/radio/contacts.rs`, and the script. `another_machine_with_this_nodes_key_is_reported_for_an_hour` gave a node its own frame back, which is just the false alarm. It now starts a second machine with the node's files, on each kind of modem.

**Rejected.** Putting the members in the frames' key: a node that missed the plan could then not hear it. Waiting before the alarm only moves the fault to slow channels. Dropping it when a summary shows an older plan leaves it up until one comes, and at the neighbour.

**Cost.** One short frame in five minutes while the numbers clash. Of two such machines of which only one hears the other, neither now raises the alarm.

**Still open.** `known_issue_another_machine_with_this_nodes_key_is_reported_though_only_one_hears_the_other` shows that. The machine that hears sends a proof which the other never gets, and the other has no cause to send one. No fix has been tried. A proof sent unasked now and then would show the key, and cost every node airtime.
