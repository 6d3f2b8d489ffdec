# In a county that is cut in two, a shown call and its marks stayed in their part

**Found by** a model, as what the fixes for split counties had left.

**How it showed.** An unattended desk kept a call, although a neighbour joined it to a staffed one, and mail went round.

**Cause.** Gateways' notes about calls are in clear and prove no sender, so no border passes them.

**Fix.** `desks/round.rs`. For a gateway that may be in the other part, a call goes as it would on a stick: whole, on each change, and four times more. The note is sealed under the two gateways' own keys (`whereabouts/sealed.rs`), and its spares take the ways that mail does.

**Tests.** The script of this name, which failed without the fix, and `a_shown_call_goes_round_to_the_other_part_of_its_county` in `harbor-faults`.

**What was rejected.** Treating that gateway as in reach, with acknowledgements. Nothing tells it from a dead one, so others would stop acting in its place.

**Cost.** A gateway that has only died may be sent each changed call five times through a neighbour. The neighbour learns the size and time of those notes. Older border nodes drop them.
