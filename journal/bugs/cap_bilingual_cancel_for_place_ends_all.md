# A cancellation for one place in two languages ended all

**Found by** a tester, which is a model, on real processes.

**How it showed.** A Cancel named one of a warning's two places, in English and Spanish. The warning ended everywhere.

**Cause.** A Cancel counted as partial only if all its names were among the warning's, and the Spanish one was not.

**Fix.** It is partial unless it has every name of the warning's language with the most names, whatever else it has.

**Tests.** `a_warning_ends_once_cancellations_have_named_all_its_zones_in_any_order` in the engine's `tests/alerts/cap_intents.rs`, and the script of this name. Both failed without the fix.

**Cost.** See [the decision](../zones-in-incidents.md).
