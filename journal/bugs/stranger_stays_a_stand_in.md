# A stranger stayed under a stand-in

**Found** earlier, and listed as a limit.

**How it showed.** An emergency to a stranger came by radio, and the identity that followed it was lost. The recipient never learnt who had written, though the two went on talking.

**Cause.** The identity was sent once, as a receipt is, and nothing repairs those. The next offer would have said it, but by radio that comes after 400 messages.

**Fix.** A sender who has had a receipt, and no sign that they are known, makes an offer 6 hours later, and again at later receipts that are as far apart. An offer is answered, so that ends it.

**Cost.** One handshake for most such contacts by radio, as the usual receipt leaves before the identity has come.

**Test.** `an_identity_that_is_lost_on_the_way_is_told_again`, in the client's `aliases.rs`.

## A forgery's third decryption

The alias also took a forgery's cost from two decryptions to three, and that test's limit with it. That is the design and no fault: an alias has no header, so an emergency that could be one is tried as one.
A byte to mark it would bring that back to two, and cost each such emergency a byte of air, while the key agreement, which is the dear part, would remain. `an_invented_envelope_costs_two_decryptions_or_three_as_an_alias_and_leaves_nothing` holds every other envelope to two.

**Left.** The wait is 6 hours. The outside check met it with `--seed 3`: two identities waited on a radio node behind the hush after emergencies, and its disk was wiped. No shorter wait was tried, as
the sender can't tell a lost identity from one that waits among receipts. `known_issue_an_identity_that_is_lost_on_the_way_is_told_again_within_an_hour` shows it.
