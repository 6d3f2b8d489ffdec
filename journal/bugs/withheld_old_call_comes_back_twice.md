# A call that waited in a backup of 0.3.0 came back beside its withheld line

Found by the tester `switchboard`, a model. It took a real desk and caller of 0.3.0. Giving such calls back made it.

**How it showed.** After the upgrade and a restore, a caller had the same call twice: withheld, with **Send again**, and taken.

**Cause.** A withheld line was found by an id that is a hash of the call's nonce, which a desk's retold copy lacks.

**Fix.** A retold copy takes the withheld line that has its words, if no other has. A second call with those words gets a line of its own.

**Test.** `a_call_that_waited_in_a_backup_from_before_the_upgrade_comes_back_as_its_own_line` in the engine's `calls/upgrades.rs`. The tester's script needs the old program, so it was rerun by hand.

**Cost.** One more entry for each withheld call.
