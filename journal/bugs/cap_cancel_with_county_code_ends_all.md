# A county's code made a cancellation for one place end all

**Found by** a tester, which is a model, on real processes.

**How it showed.** A warning for two places and a Cancel for one both had the county's SAME code. The warning ended everywhere.

**Cause.** Names were compared only where a file had no code.

**Fix.** A Cancel must have the warning's codes and its names too.

**Tests.** `a_warning_ends_once_cancellations_have_named_all_its_zones_in_any_order` in the engine's `tests/alerts/cap_intents.rs`, and the script of this name. Both failed without the fix.

**Cost.** See [the decision](../zones-in-incidents.md).
