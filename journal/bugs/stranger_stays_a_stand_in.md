# A stranger stayed under a stand-in

**Found** earlier, and listed as a limit.

**How it showed.** An emergency to a stranger came by radio, and the identity that followed it was lost. The recipient never learnt who had written, though the two went on talking.

**Cause.** The identity was sent once, as a receipt is, and nothing repairs those. The next offer would have said it, but by radio that comes after 400 messages.

**Fix.** A sender who has had a receipt, and no sign that they are known, makes an offer 6 hours later, and again at later receipts that are as far apart. An offer is answered, so that ends it.

**Cost.** One handshake for most such contacts by radio, as the usual receipt leaves before the identity has come.

**Tests.** In the client's `aliases.rs`.

## A forgery's third decryption

The alias also took a forgery's cost from two decryptions to three, and that test's limit with it. That is the design and no fault: an alias has no header, so an emergency that could be one is tried as one.
A byte to mark it would bring that back to two, and cost each such emergency a byte of air, while the key agreement, which is the dear part, would remain. `an_invented_envelope_costs_two_decryptions_or_three_as_an_alias_and_leaves_nothing` holds every other envelope to two.

## Six hours was too long

The outside check met that wait with `--seed 3`: two identities waited on a radio node behind the hush after emergencies, and its disk was wiped. The sender can't tell a lost identity from one that waits among receipts, but its node says how long texts wait.
The offer now comes after 24 such waits, within 5 to 50 minutes, and that is worked out again every 5 minutes. In a long storm the handshake therefore joins the backlog of receipts, where it used to come 6 hours later. It passes no text.

The first test held the app to silence for five hours, which was the bug. As `an_identity_that_is_lost_on_the_way_is_told_again_within_an_hour` it holds it to 45 minutes, and `and_within_minutes_once_the_radios_are_calm` follows it.

The outside check with `--seed 3` still failed once after this, as its calm ends when all mail has come, after 26 s, and doesn't wait for an identity. A copy of it that waited 320 s more passed, in one run.
