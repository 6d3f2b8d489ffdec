# A photo for an evacuee at its sender's gateway needed room twice

**Found by** the tester `ledger`, a model.

**How it showed.** Only radio reached Ben's home, and he was attached to Ana's empty gateway. Her photo took 48% of its store. It was saved, and not shown.

**Cause.** A file that is too large for the air waits, and its claimants get copies. Admission had asked for room for one, and a copy that failed was passed over.

**Fix.** If no copy can be made, the origin sends the file itself to a claimant's place (`hold_file`). It keeps it for repair as ever, so twins have it in turns, and one who lies ends nothing.

**Tests.** The script, and `a_photo_that_is_too_large_for_the_air_needs_room_only_once` in `node/core/tests/node/full_targets.rs`.

**Cost.** A twin's turn comes only with a later repair, which can take hours.
