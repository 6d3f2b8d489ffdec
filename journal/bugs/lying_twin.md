# A twin whose app lied could end another's message

**Found by** a model, as what [the fix for twins at an heir](twin_takes_mail_at_heir.md) had left. It was ended in three steps, which follow in order.

**How it showed.** A resident with another's hint said "taken" to that person's text, and the text's origin was then lost. The text was gone at a home that had been wiped, at an heir that was over a quarter full,
and where the home came back only by radio.

**Cause.** Only a home's own disk knew of those who had never moved.

**Fix.** `core/src/whereabouts/register.rs`. A home names its residents to the heirs that IP reaches, by the first 8 bytes of their keys, and a wiped home learns them back. A keeper then owes the owner a turn, as for any twin whom it knows.
One who is only named counts as a claimant only beside another, so nothing changes for a mailbox with one resident.

**Tests.** `a_lying_twin_destroys_no_message_at_*` in `harbor-node`'s `mailboxes.rs`, and the test after them.

**Cost.** 8 bytes by IP for each resident and heir, a digest whenever the two meet, and on each heir about 100 bytes of memory and a record for each. Heirs learn of residents who never move. Nothing goes on the air.

**What is left.** An owner of whom no heir has heard, because no lasting IP path has led there since they came. It needs a lying twin, a lost home, a lost origin and a sender who never returns.
We tried one cure, and weighed three:

- Names across planned windows took bytes that were booked, even when sent only once. In a test of calls of 9 kB, receipts missed their call.
- Names by radio would take 8 bytes a resident for each heir, and again after each wipe, from the scarcest carrier.
- A home that set aside all that is taken would keep every delivered message, and the liar could push the text out with mail of their own.
- An envelope could carry the hash of its tag, and the app prove that it opened it by showing the tag. That takes no bytes. But it is no standard construction, and an honest app could not prove a duplicate, whose key it has erased.
  So a node would have to keep every duplicate until it expired.

We then built the second of those three: a home sets aside what is taken, like any other node. The open test passed, and three that hold a node to remembering nothing of delivered mail failed, such as `a_message_crosses_three_nodes_and_leaves_nothing_behind`.
Every gateway would keep up to a quarter of its store of its residents' read mail for three days, for whoever takes its card, and a liar could still push the text out. We took it out again.

No node can do better with today's envelope. Take a second world in which the owner never existed, and the text is for the liar, who is then honest. Up to the moment when the owner comes, every surviving node has seen the same in both, but for ciphertext.
So a node that keeps the text in the first world keeps delivered mail in the second. Doing so only for some days after a wipe would help only owners who are back by then. A cure needs an envelope that says more of its recipient than 16 bits, in every message's bytes on the air.

Two more cures were weighed later, and not built. A home could set aside what is taken only until its origin's release comes. But the liar can push that out just the same, and no release crosses the air. The origin could keep a copy at its own mirror until the receipt comes. That should pass the test, as Bob attaches before the mirror sends it. But if he comes a minute later, the liar takes that copy too.

**A second model refuted this as a proof,** since it holds only for today's envelope, and objects to another only for its bytes. Its cure is a hash lock. The envelope carries a 16-byte hash of a secret that comes from the message's key, and "taken" without that secret counts as "not mine". The app keeps the secret until the message expires, so it can prove a duplicate. The hash is fresh for each message, so it names no recipient.
That needs new forms of the envelope and of "taken", and 16 bytes for each message. It has not been built, so the bug is open.

A shorter lock was weighed last. The sender's app would add a few bytes of a hash of the bundle's id and the recipient's key, which a node checks against the key that an app has proved. That needs no secret on the reader's side. But it lets any node test a guess at the recipient, and it too changes the app's link, the store's record and both wire formats.

**That shorter lock is now built, for IP links alone.** It has 2 bytes, which fit the spare ones in a store's record, and apps are not shown it. So a liar can't make a key that fits, and each guess costs him an attachment with a new key of that hint. On the air it would cost about 3% of a text and some secrecy, so radios leave it behind. `a_lying_twin_destroys_no_message_of_one_whom_no_heir_has_heard_of` tests it.

**Mail that has come by air is now kept** (`core/src/apps/unproven.rs`). That is the cure which we took out above, with its three faults mended:

| objection | answer |
| --- | --- |
| A gateway keeps all its residents' read mail | It keeps only what has no check, which is what took the air. Anyone in range could have recorded those same sealed bytes |
| A liar can push the text out | The records have their own 32nd of the store, so other mail does not displace them. An origin marks mail whose app gave no check, and that has a room apart. So he must fill that room by air: 32 MiB for each GiB of store, which is ten days of a 3 kbit/s channel at 10% duty |
| A restart would show it all again, and earn receipts by air | The records are no bundles, and name those who have had their turn. Only another claimant's arrival revives one |

It costs one more write for each message that came by air, and no air. The two bytes of a check would have cost every text about 3%.
