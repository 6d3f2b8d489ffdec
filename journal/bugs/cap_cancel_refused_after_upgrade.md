# A Cancel was refused for an update that 0.5.0 had issued

**Found by** a tester, which is a model, on real processes.

**How it showed.** Under 0.5.0 a colleague narrowed a warning with its update. After the upgrade, the office's Cancel for the warning, with no area, was refused, and the update stayed in force.

**Cause.** Such a Cancel ends what has carried the warning on, which was traced through references alone. An alert with no dossier has none, and tells only what its message has replaced.

**Fix.** For such an alert, that list stands for its references.

**Tests.** `a_cancellation_with_no_area_ends_the_update_that_release_0_5_issued_for_its_own_line_alone` in the engine's `tests/alerts/cap_intents.rs`, which failed without the fix. The tester's script needs the program of 0.5.0, so it is not kept. It passes with the fix.

**Cost.** None.
