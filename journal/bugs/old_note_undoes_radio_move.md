# An old note undid a move that had been told by radio

**Found by** a tester, which is a model, on real processes.

**How it showed.** A reader moved from a dark shelter to one that only radio reached, and his phone was then flat for two days. The old shelter came back. When he opened his app, an emergency for him went to the old shelter, for half an hour.

**Cause.** A note that comes by radio has no signature, and lapses after a day, so that a forged one does too. The old shelter's signed note then replaced it. The new shelter still believed that it had told the keeper, and said nothing when he attached.

**Fix.** `Whereabouts::welcome` tells of a visitor anew whenever the node had stopped speaking for them.

**Tests.** `an_older_note_does_not_undo_a_move_that_was_told_by_radio` in `harbor-faults`, and the script.

**What failed.** We wanted the keeper to refuse the older note. It can't: where the later word was forged, that same older note is the true one.

**Cost.** About 11 bytes by radio for each visitor who comes back after a day away.
